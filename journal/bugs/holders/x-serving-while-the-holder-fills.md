# Members on empty disks served while the one holder was still filling them

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** All members but one came back with only their identities, and that one had 6,000 records. Up to 7 of 15 served within 35 s, with under a third of them. While this was traced, a reader that was blocked from the holder once got "not found" for 4 of 8 saved keys, although all members were lagging.

**Cause.** Logs from those processes showed three.

1. A session keeps off the spans that another is pulling, and a pull from a nearly empty neighbour spans everything. So the session with the holder split one branch after another, and used up its credit before its first pull. The holder then counted as one that had had its chance.
2. A holder that had given a member nothing in its first 15 s no longer counted, although its records kept coming through the others.
3. Members named the sources that had given them most, and those were often other members. In 2% of the laggards' answers the holder was not named at all. That is the likely cause of the "not found", which did not repeat.

A session whose pulls came back empty also counted as having had its chance, as a tester of the holders had seen once.

**Fix.** A session that has had no news waits for the other pull, and opens no further branch. An empty reply that says "more" counts as a refusal. The 15 s run from the last missed record, whoever gave it. A member that lags names first the holder that has most.

**Cost.** After most of a home has restarted, a liar's mere word can keep it lagging until 15 s after the last missed record has come, where it was 15 s after the restart.

**Tests.** In `replication`: `TestASessionThatWaitsForAnothersPullKeepsItsCredit`, `TestAHolderThatHasNoRoomForCopiesAtFirstIsWaitedFor`, `TestAMemberThatTheHolderPassesOverLagsWhileOthersPassItsRecordsOn` and `TestAMemberThatLagsNamesTheHolderBeforeThoseWhoPassItsRecordsOn`.
