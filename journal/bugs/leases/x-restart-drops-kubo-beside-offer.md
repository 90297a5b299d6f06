# A restart took Kubo out of a live record that the user also provided

**Found by** a tester of ed96d02, which had caused it, with a real Kubo.

**How it showed.** The node missed a round of Kubo's, and was restarted after the 24th hour. A key that was also provided by hand lost Kubo's addresses until the next round.

**Cause.** The table of leases went by the expiry of the version that it had last asked for. Beside a renewed offer, the node renews the record without it.

**Fix.** A carried lease stays where the node renews the record. The node asks the holders about such a record after a start, so a backup revives nothing.

**Test.** `TestARestartKeepsACarriedLeaseBesideARenewedOffer` in `lease` failed before.

**Cost.** None.
