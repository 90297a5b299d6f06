# A second upgrade forgot that Kubo was bound to a VPN

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the fix for what an earlier release has renewed](../leases/x-second-upgrade-withdraws.md).

**How it showed.** After going back and upgrading again, Kubo's records followed the node to the home address when the VPN dropped.

**Cause.** The lease was made anew from the offer, which does not say where its client is bound.

**Fix.** It keeps that from the same client's last lease.

**Test.** `TestASecondUpgradeRemembersWhereAClientIsBound` in `lease` failed before.

**Cost.** None.
