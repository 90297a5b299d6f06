# In a small community, a member went on saying that most members were silent after they were back

**Found by** a tester of publishing, on real processes. It was caused by 880529e, the fix for [members who take turns](x-members-take-turns.md).

**How it showed.** Two of three members were off for a minute. When they were back, none of the third's 120 keys was listed as findable, though readers found all. Giving the list again stalled for 90 s.

**Cause.** The owner offered everything again, got only its own receipt, and took that as final. Nothing offers such a version again before there are 8 members, or its renewal is due.

**Fix.** A version that nobody else has signed for stays due, and is tried again as any failed publish is.

**Test.** `TestAMembersOffersAreFindableAgainOnceTheOtherMembersAreBack` in `internal/dht` failed before.

**Cost.** While a member hears only clients, it offers each such key again at intervals that grow to 5 minutes, within half of the upload cap.
