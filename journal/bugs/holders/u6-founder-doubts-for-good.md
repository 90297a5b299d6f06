# U6: a small community's founder that has lost its store never says "not found" again

**Found by** a model that tested the fix for [U3](u3-speaking-before-catching-up.md), on real processes. That fix caused it.

**How it showed.** The only reachable member of a community was restarted with its identity alone. Eleven minutes later keys without records still timed out, and its status said nothing.

**Cause.** Its doubt ends only with an old record from another holder, or with 8 members. Such a community gets neither.

**What was done.** The status now reports `store-lost`, with the ways to end it. The timer was not brought back, since it gave "not found" for saved keys, and a wrong answer is worse. Nor does the return of an old client end the doubt: it looks the same when the other members have been off for long enough to lapse.

**Fix.** The doubt ends once the founder has run for `max_lifetime`, since all that it can have held has then expired.

It also ends with a whole comparison with any member that has had its records from somewhere. A model that tested the operator's tools found that an old record was no sure sign: none comes if all have expired, or if the founder's clock was slow at its start. So that a newcomer is not taken for such a member, one that has copied only from a lost founder now says that it is rootless too.

**Still open.** A founder that never had another member waits those 48 hours, or needs a new identity. It sees the same as one whose members have all been off for an hour, where "not found" would be wrong.

**Tests.** `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing` is expected to fail. `TestAFounderThatIsLostCanBeginAgainWithANewIdentity` shows the way out, and the two tests that begin with `TestAFounder` in `standing_test.go` the fixes.
