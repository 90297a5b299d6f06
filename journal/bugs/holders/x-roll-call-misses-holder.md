# Members who came back called the roll before their lists had the holder

**Found by** a developer, when `TestTheFirstMembersWhoServeAgainSettleNothingWithoutTheHolder` failed after an unrelated change. It had passed by luck: of six other dice, four gave wrong answers.

**How it showed.** 45 members came back to the only holder of 10,000 keys. For about five seconds, up to 32 lookups of 75 gave "not found" or the version from the evening (simulated).

**Cause.** A member takes its neighbours and its roll call from the list that it has when it begins to catch up. Where all come back together that may be 3 members of 46, and the holder, who is the busiest, is among the last to be listed.
Those who were listed later were never called. So half of a home vouched for keys of which it had been told nothing, until the holder's own sweep reached it.

**Fix.** A member goes after everyone within its roll call's reach whom it lists during the round, or afterwards for as long as it doubts what holders have not named (`Repairer.Listed`, `creditor.callLate`).
Such a member is treated as one that has missed the roll call, so a liar can do nothing that it could not by being listed earlier.

**Test.** `TestAHolderThatIsListedTooLateForTheRollCallIsWaitedFor` in `replication` failed before. The six dice now have no wrong answer.

**Cost.** One call for each such member, which the roll call would have made. Until that is answered, or for three patiences, a member among unsettled neighbours is unsure.
