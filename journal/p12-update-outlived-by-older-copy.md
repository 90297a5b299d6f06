# P12: all holders of an update die, its owner lives, and an older copy is served

**Found by** the soak, in simulation: seeds 12401, 12923, 1208 and 51156.

**How it showed.** After a disaster that leaves one honest member among Sybils, readers got the version before the saved one.

**Cause.** There are two. The owner's repeated offer stopped at eight answers, which Sybils can give, while readers go on to a quorum and beyond the home. And the owner may be blocked from the one honest survivor.

**Fix.** For the first, a repeated offer goes on for a whole home's worth of answers, so it asks at least as far as a reader does.

**Test.** `TestAVersionThatIsOfferedAgainGoesBeyondTheFirstEightWhoSign` in `publish`. On 12 seeds of scenario 12401 the stale answers were 171 before and 178 after, so that shows no gain: two thirds came from one seed, and
in five of the six seeds that were looked into the simulator proves that the owner or the reader had no path to an honest peer. The sixth fell from 15 to 3.

**Cost.** A repeated offer usually goes into its last phase, and asks the silent three times. It is made only when most signers, or most of the network, have fallen silent.

**Still open.** If the owner cannot reach any honest member, and readers cannot reach the owner, no message can bring them the update. `TestAnUpdateWhoseHoldersDieIsFoundThoughItsOwnerIsBlockedFromTheSurvivor` in `internal/dht` shows it, and is
expected to fail. The three stale answers of that sixth seed were not traced, and 1208 was not run.
