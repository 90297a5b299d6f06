# P11: liars kept publishes from being saved

**Found by** a tester who ran lying nodes, and by the simulator.

**How it showed.** Ten liars among 50 members named the keys of peers that had left, and a fifth of all publishes ended unsaved.

**Cause.** A silent name counted as a member passed over if its ID had done the work, which every ID that was ever minted has. And 9 members who refused were too many, though the promise allows 12.

**Fix.** A silent name counts only if the publisher lists it, or its lister shows its announcement, or most listers name it and the publisher has no list of its own there. So a slow newcomer still counts. Unless the network is
growing or the home is crowded, up to 11 closer members may fail to sign for any reason, as that many could already be silent. If a fifth of the members will not sign and 15% of the rest are away, that is too few for 1 key in 200, by arithmetic.

**Tests.** `TestLiarsCannotStopAPublishByNamingPeersThatAreNoMembers` and `TestLiarsWhoChanceToBeTheClosestElevenCannotStopAPublishByRefusing` in `internal/dht`. `TestSlowNewcomersCountOnceTheirAnnouncementsAreShown` guards the other side.

**Cost.** Up to 96 requests for announcements, in a publish that has gone into its last phase. The margin for members who are not listed yet falls from 4 to 1 while the network is not growing.

Sybils who play at being slow and are a third of the members were not measured again.

## Crowds

**Cause.** Hundreds of IDs that were placed around a key and did not sign kept it from being called saved. The publisher asked only a sample of them, and had to allow for honest members among the rest.
Going by distance alone was tried on paper: the eighth honest signer stands beyond 12 expected members for one key in seven, so it would either block those or break the promise.

**Fix, for a crowd that is silent.** If most of the sample are silent and the publisher's own list has the home, it asks all of them, three times each. It then knows who is reachable, and counts as in any other home.

**Tests.** `TestACrowdThatIsSilentDoesNotStopAPublish` in `publish` is the case that was expected to fail. `TestACrowdThatIsSilentDoesNotHideTheMembersWhoWerePassedOver` guards the other side. It was not run on real processes.

**Cost.** Among 600 silent IDs a publish takes 24 s and sends 720 kB.

**Still open.** A silent crowd of over 1,024, or outside the publisher's zone, is not asked in full: that takes more than a publish's minute at the default cap, or lists that no request gives.
`TestASilentCrowdThatIsTooLargeToAskDoesNotStopAPublish` is expected to fail.
Lifting the limit was tried. It saves a record among 2,400 silent IDs and not among 4,000, in a minute at the full cap, so an attacker with 10,000 would only gain by it, and the limit stays.
Nothing short of asking each will do: any 13 that were not asked may be reachable. Three Pings to each of 10,000 are more than the least cap carries in a minute.

**No fix is possible for a crowd that answers and refuses.** Its members are reachable, and honest ones with full disks say the same. With 13 of those closer than the signers, "saved" would be false.
`TestARecordIsNotCalledSavedIfACrowdWithHonestMembersInItRefuses` and `TestACrowdThatWillNotSignDoesNotStopAPublish` are that one history, and the second is expected to fail. The record goes to the salted homes all the same.
