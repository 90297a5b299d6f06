# R8: where the honest members are starved or flooded, the Sybils are all that is heard

**Found by** the simulator's `brownout` with 70% of machines starved, and by reading the threat model.

**How it showed.** 2 outdated records in 18,600 lookups. No run on real processes has shown it: under the [floods that were tried](n7-floods-and-victims.md), lookups timed out.

**Cause.** A reader must believe the last survivors of a disaster. Honest members who cannot answer for long enough look dead, and the Sybils then look like those survivors.

**Fix.** None yet, and it has had no attempt of its own. Address passes make it harder to silence honest members by a flood, and a newcomer now holds what it sees against [its link's count](r7-newcomer-among-sybils.md).

**Test.** `TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest` and `TestANewcomerWithoutAListDoesNotTakeSlowMembersForDead` in `internal/dht` are expected to fail.

**Cost.** None.
