# Just after a home had died, a reader who was blocked from its survivor was told "not found"

**Found by** the simulator, in `last-signer`.

**How it showed.** A few lookups in 10,000, all within seconds of the accident, and all by readers who could not reach the one surviving signer.

**Cause.** In the first retry, the home's Sybils and the members just beyond it made a quorum. Those members had not yet noticed the deaths, or copied from the survivor. The lookup settled before the round in which it asks the silent through others.

**Fix.** A lookup that has found nothing goes on to that round if fewer than ten members of the home itself have answered, and more are silent (`Lookup.hollow`).

**Test.** `TestAQuorumFromAroundASilentHomeDoesNotSayThatItHasNothing` in `internal/dht/lookup` failed before. In `last-signer` with 1,500 peers and 100 lookups a second of 8 such keys, 4 of 8,843 were "not found" before, and none after. It was not run again at its full size.

**Cost.** A key without records, in a home that is mostly dead, takes about 1.5 s longer and up to 64 requests to relays.

**At full size** (8f6b9cd), `last-signer` still had 6 such answers in 39,694 lookups. Three came within about 30 s of the accident, to readers who were blocked from the survivor. Both relays must have failed too.
So where the rest of the network answers, the silent are now asked through a second pair. `TestTheSurvivorOfASilentHomeIsAskedThroughOtherRelaysIfTheFirstFail` failed before.
Among 2,000 peers, a trial of that without the condition took 5 such answers in 7,872 to 1, and absent keys from 119 packets to 127.

To time out until the members around have taken over was weighed too. They take minutes to notice all the deaths, so keys without records would time out for as long.

**What is left.** Four relays can fail too, and a relay that lies looks like a member that is dead. A key whose honest holders have all died is "not found" on [the Sybils' word](r6-silent-home.md), as the other three were.
If the Sybils show an older version instead of nothing, such a reader still settles on it, until the members around have copied the newer one.
