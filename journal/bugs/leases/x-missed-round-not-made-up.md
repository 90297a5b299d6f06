# A round of Kubo's that came while the node was off was often not made up for

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** Files vanished for up to 20 hours if all were under 22 hours old at the missed round, if their leases ran out before the node was back, or if the node had just been upgraded from 4aabb97.

**Cause.** [The first fix](x-restart-in-kubos-round.md) guessed from the leases' ages whether a round had been missed, and saw only live ones. But Kubo's rounds keep their own time. And an earlier release's records were never carried, since they might be the user's.

**Fix.** Any start lets each of Kubo's leases last for two lifetimes from when it was asked for, which reaches the round after a missed one. Nothing lapses in the first 10 seconds. An earlier release's record is taken for Kubo's if it has just the addresses of the one under Kubo's own ID. A call that is refused while the link is down is carried as other failures are.

**Test.** `TestARoundIsMadeUpForWheneverTheNodeWasOff` and `TestKubosOwnOffersOfAnEarlierReleaseAreCarriedOver` in `ipfs` failed before.

**Cost.** After any restart, a file that Kubo has dropped can stay published for two days and not one, at the price of up to two more publishes. `lanternway withdraw` ends it at once.

**What is left.** A tester of this fix restored a backup of 30 hours ago, and the node signed an offer above a withdrawal that had been saved since: it does not ask the holders about a record that has expired.
So a lease whose own time and record have both run out at a start now stays ended, until Kubo's next round. That case of the first test is expected to fail. Asking the holders first cannot mend both. They keep a withdrawal only until the record that it ended would have expired, so by then they have the same to say in either history: nothing.
The records do last for the 24 hours that Kubo was told.
