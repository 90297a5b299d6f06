# When its VPN comes back, a Kubo's records have the home address for some seconds

**Found by** a tester of the fixes to the gateways, with a real Kubo.

**How it showed.** The node and Kubo shared a VPN, which dropped and came back. For about 14 s readers found Kubo's files at the home address.

**Cause.** The records get their addresses back as soon as the node goes out by the VPN. The node fills in its old address until its peers have told it the new one.

**Fix.** None was tried. The lease would have to wait until the node's address has been confirmed since the way changed, which the node does not report.

**Test.** `TestALeaseWhoseVPNIsBackWaitsUntilTheNodeIsSeenThere` in `lease` is expected to fail.

**Since fixed.** [One rule of evidence](../../evidence.md) has replaced this mechanism.
