# After an upgrade, Kubo's old record kept out its new addresses

**Found by** a tester of the gateways' fixes.

**How it showed.** Kubo was restarted on another port after an upgrade, and provided again. The record had the four dead addresses first, and no room for all the new ones.

**Cause.** The earlier release kept no leases, so Kubo's record passed for an offer by hand, which comes first and whole.

**Fix.** At the first start, an offer for once whose addresses all end in a peer ID becomes those peers' leases.

**Tests.** `TestAnEarlierReleasesProvideGivesWayToTheSamePeers` in `lease`.

**Cost.** An offer for once that the user made in just that form before the upgrade gives way to that peer's own provide too.
