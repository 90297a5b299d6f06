# After an upgrade, a user's offer for once was published for a second lifetime

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** An offer whose address ended in a peer ID was made under 4aabb97. A restart 23 hours after the upgrade renewed it.

**Cause.** Two fixes met: [such an offer becomes a lease](../leases/x-kubo-takes-users-address.md), and [a lease that is 22 hours old is carried over](../leases/x-restart-in-kubos-round.md).

**Fix.** An inherited lease is marked, and a start does not carry it.

**Test.** `TestAnEarlierReleasesOfferForOnceIsNotCarriedOver` in `ipfs` failed before.

**Cost.** A new field in `leases.jsonl`.
