# P11: liars kept publishes from being saved

**Found by** a tester who ran lying nodes, and by the simulator.

**How it showed.** Ten liars among 50 members named the keys of peers that had left, and a fifth of all publishes ended unsaved.

**Cause.** A silent name counted as a member passed over if its ID had done the work, which every ID that was ever minted has. And 9 members who refused were too many, though the promise allows 12.

**Fix.** A silent name counts only if the publisher lists it, or its lister shows its announcement, or most listers name it and the publisher has no list of its own there. So a slow newcomer still counts. Unless the network is
growing or the home is crowded, up to 11 closer members may fail to sign for any reason, as that many could already be silent. If a fifth of the members will not sign and 15% of the rest are away, that is too few for 1 key in 200, by arithmetic.

**Tests.** `TestLiarsCannotStopAPublishByNamingPeersThatAreNoMembers` and `TestLiarsWhoChanceToBeTheClosestElevenCannotStopAPublishByRefusing` in `internal/dht`. `TestSlowNewcomersCountOnceTheirAnnouncementsAreShown` guards the other side.

**Cost.** Up to 96 requests for announcements, in a publish that has gone into its last phase. The margin for members who are not listed yet falls from 4 to 1 while the network is not growing.

**Still open.** Hundreds of IDs that are placed around a key and will not sign keep it from being called saved. `TestACrowdThatWillNotSignDoesNotStopAPublish` in `publish` shows it, and is expected to fail. The publisher cannot tell them
from honest members whom it must not pass over. Going by distance alone was tried on paper: the eighth honest signer stands beyond 12 expected members for one key in seven, so it would either block those or break the promise.
Sybils who play at being slow and are a third of the members were not measured again.
