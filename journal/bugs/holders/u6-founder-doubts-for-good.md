# U6: a small community's founder that has lost its store never says "not found" again

**Found by** a model that tested the fix for [U3](u3-speaking-before-catching-up.md), on real processes. That fix caused it.

**How it showed.** The only reachable member of a community was restarted with its identity alone. Eleven minutes later keys without records still timed out, and its status said nothing.

**Cause.** Its doubt ends only with an old record from another holder, or with 8 members. Such a community gets neither.

**What was done.** The status now reports `store-lost`, with the ways to end it. The timer was not brought back, since it gave "not found" for saved keys, and a wrong answer is worse. Nor does the return of an old client end the doubt: it looks the same when the other members have been off for long enough to lapse.

**Still open.** A founder that never had another member needs a new identity, and so a new link, to say "not found" again.

**Tests.** `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing` is expected to fail. `TestAFounderThatIsLostCanBeginAgainWithANewIdentity` shows the way out.
