# A holder that left in the middle of a hand-over used up the members' doubt

**Found by** a tester of [the hand-over](x-late-holder.md), on real processes.

**How it showed.** A holder from beyond a partition was killed while it handed over. 14 minutes later another partition ended, with another sole holder, and 20 of 240 lookups gave 404 or an old version.

**Cause.** A member had 10 minutes of doubt for all holders together, and got more only by catching up again. Waiting for the dead one took them all. So could one liar, with one record.
The member then ignored every sample, also from the same holder when it came back.

**Fix.** Each holder that shows a missed record has 10 minutes of its own, and missed records still add 0.2 s each. One that has sent none for a minute starts afresh.

A liar looks just like a holder that dies, so the sum has to be bounded. A member takes on no further holder while it has spent 24 minutes, which it earns back at one in 16.
What it has spent on the holder in question counts twice, so one liar always leaves room for the next holder.

Not counting the time in which a holder is silent lost on paper. Liars would fall silent, and keep every home unsure for ever with a record every 10 minutes.

**Tests.** `TestAHolderIsWaitedForThoughAnotherHasLeftInTheMiddleOfAHandOver` and `TestAHolderThatLeftInTheMiddleOfAHandOverIsWaitedForAgainWhenItIsBack` in `replication` failed before.
`TestLiarsWhoPoseAsHoldersInTurnGetABoundedShareOfAMembersTime` guards the bound. The tester's script passes.

**Cost.** One liar who signs records for the purpose can keep a member unsure for up to 22 minutes, and several for 34, where it was 10. After that they get a seventeenth of its time, where they got none. Keys without records then time out, and saved keys are still found.

**What is left.** After three holders in a row have left in the middle of a hand-over, or several liars have posed as such, the next is not waited for until the member has rested: for up to 160 minutes, or until it catches up again.
Without such a bound liars could keep it unsure for ever, as [K1](k1-stranded-copies.md) explains.
`TestAHolderIsWaitedForThoughThreeHaveLeftInTheMiddleOfAHandOver` and `TestAHolderIsWaitedForThoughSeveralLiarsHavePosedAsHolders` in `replication` show it, and are expected to fail. With two holders, or one liar, it does not show.
