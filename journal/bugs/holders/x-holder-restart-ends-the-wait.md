# A holder that was down for 75 seconds in a hand-over was not waited for when it was back

**Found by** a tester of the fixes to the hand-over, on real processes.

**How it showed.** 45 members came back to the only holder of 7,000 keys, at the least upload cap. It was down for 75 seconds. A minute after its return, 2% and 22% of lookups gave 404 in two runs.

**Cause.** The members gave up on a holder that was silent before it had named anything. Only an offer from it made them wait again, and its courier had not reached them all.

**Fix.** They remember whom they gave up on. If that holder answers again within the hand-over's 10 minutes, it is asked afresh and given a minute to show a record.

**Test.** `TestMembersWhoComeBackWaitAgainForAHolderThatWasDown` in `replication` failed before. The tester's script passed twice. Its control was not run.

**Cost.** In those two runs over a third of the lookups timed out while the holder handed over. A liar can bring back a doubt by falling silent and returning, within the same 10 minutes.
