# R8: where the honest members are starved or flooded, the Sybils are all that is heard

**Found by** the simulator's `brownout` with 70% of machines starved, and by reading the threat model.

**How it showed.** 2 outdated records in 18,600 lookups. No run on real processes has shown it: under the [floods that were tried](../overload/n7-floods-and-victims.md), lookups timed out.

**Cause.** A reader must believe the last survivors of a disaster. Honest members who cannot answer for long enough look dead, and the Sybils then look like those survivors. Three things that could have told the two apart were not used.

- A member whose link is flooded can still send, but it warned its neighbours only if its processor was behind.
- It took 20 warnings to make a reader wait, which a network of under 50 can hardly give.
- A newcomer without a list judged the network by the peers who had answered it before, so all looked well.

**Fix.** A member that has heard nobody for 12.5 s warns too, which is half of the time after which it would be taken for dead. Two fifths of a small network's warnings are enough. A peer without a list never settles for less than a quorum.

**Tests.** `TestAMemberDoesNotTakeThoseWhoCanStillSendForDead` and `TestANewcomerWithoutAListDoesNotTakeSlowMembersForDead` in `internal/dht`.

**Cost.** A member that is cut off sends 48 small datagrams every 45 s. Where two fifths of a small network are overloaded and most polls are late, lookups time out, as they already did in a large one. After a disaster a newcomer must first get its list.

**Tried and dropped.** A reader could count the members who ask it something and answer nothing. Deaf members ask too seldom for that, and at 40% loss it stopped lookups that would have been right.

**What cannot be told apart.** Nobody sends to a client unasked. So 17 members who hear nothing and 17 who are dead give it the same packets: those of the other four. If the 17 are dead, the four must be believed, since one surviving signer has
to be enough and [a community that has shrunk](../pages/k2-shrunk-network.md) must work. So a time-out is no choice here. `TestTheLastFourMembersAreBelieved` and `TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest` are that pair, and the second is expected to fail.
The same holds for a member that is far from a home which is flooded by itself.

**A lookup that began before a newcomer had its list** (fixed) asked peers who had answered before. If the list came meanwhile, those passed for a fair sample, and the lookup could settle on the Sybils while the honest members were only slow.
`TestNewcomersDoNotTakeSlowMembersForDead` showed that on one roll of the dice. To forget those controls was not enough, since `beyondSybils` and the rate of answers count everyone who was asked.
Such a lookup now needs a majority of the home to its end. `TestControlsFromBeforeThereWasAListDoNotPassForAFairSample` failed before.
The cost is that where most of a home is dead, a lookup that a node begins in the seconds before it has its list times out, and has to be made again.

**Later.** [Floods, and the peers who were there before](../../floods-and-earlier-peers.md) takes up what this page leaves open.
