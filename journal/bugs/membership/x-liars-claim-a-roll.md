# A fifth of liars stopped all saving after a night

**Found by** a model that tested the roll call, by asking how a liar would use each rule. The lab's attackers claim no roll, so no earlier run could show it.

**How it showed.** Liars say in each Pong that the network has 1,000 members. After a night from which some honest members do not return, every call fails. [The leads](../leads-breaking-the-roll-call.md) have the real runs.

**Cause.** A peer that has just started believes a larger roll that over a fifth of its list claim. Those who stay off have lapsed from that list, so a fifth of the roll are over a fifth of it.
The claim is ignored once most members have passed a call, and none can. The longest lifetime did not end the wait either, since the peer went on heeding claims.

**Fix.** The claimants must be over a fifth of the peer's own roll, if that is larger than its list. At the end of the wait the peer stops heeding claims until its next start.

**What is left.** Liars who are over a fifth of the members still stop all saving after a night or a power cut. A fifth of all IDs are that many if some honest peers are behind NATs.
A newcomer has no roll of its own, and goes by its list until most members have passed.

**Tests.** `TestAFifthOfTheRollCannotClaimALargerOne` and `TestTheWaitForARollThatOthersClaimEndsWithTheLongestLifetime`.
