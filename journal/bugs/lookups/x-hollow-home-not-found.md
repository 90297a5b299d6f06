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

**Four relays can fail too,** and a relay that lies looks like a member that is dead. The other three answers were for keys whose honest holders had all died. Each was given on the word of the home's Sybils alone.
So a lookup that has found nothing in such a home is now unsure, and times out, until 13 of the 24 closest members who answer are replicas (`Lookup.takenOver`). The honest ones say so only once they have compared with all who are left.
Until then the silent are also asked through one pair of relays if a version has been shown, since that may be the Sybils' old one.
`TestTheSybilsOfAStruckHomeCannotSayThatItHasNothing` and `TestTheSurvivorOfASilentHomeIsAskedThroughOthersThoughTheSybilsShowAVersion` failed before.

That costs time-outs of keys without records, in a home that has mostly died while the rest of the network has not. In `last-signer` with 1,500 peers and 8 such homes, 7 of 1,494 lookups of absent keys timed out in the five minutes, where none had.
The targets' p99 stayed at 3.9 s. With a fifth of all pairs blocked, false answers went from 2 in 5,437 to 1, and 18 of 515 absent keys timed out. These are one simulated run each, and too few answers to give a rate. It was not run at full size.

**What is left.** Chance makes Sybils 13 of those 24 around about one dead home in 20. And where most of the whole network is silent, a reader still goes by [those who are left](r6-silent-home.md).
