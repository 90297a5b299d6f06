# An offer that was withdrawn under an earlier release came back

**Found by** a tester of the gateways' fixes.

**How it showed.** A key had an offer by hand and a lease. The user went back to an earlier release, withdrew the key, and upgraded again once the withdrawal had been forgotten. The offer was published again, and renewed.

**Cause.** `leases.jsonl` still had the offer. A key that the node did not know was taken to mean a lost store.

**Fix.** A node remembers a withdrawal at least until the version before it expires. So the table makes up for an unknown key only until then, and afterwards drops all claims on it.

**Tests.** `TestAnOfferThatTheNodeHasForgottenComesBackOnlyIfItCannotHaveBeenWithdrawn` in `lease`.

**Cost.** After a lost store, such an offer may be lost like those that have no lease.
