# P5: among few members most of a library expired

**Found by** testers of the clients and the records.

**How it showed.** With 4 members, all but 1,800 of 2,400 keys expired, and short lifetimes had gaps of minutes. With 6 of 10 members off, a list took the whole upload cap and then stalled.

**Cause.** A version that was short of holders counted as a failure, to be signed again every 5 minutes whatever its lifetime. The queue broke ties by point alone, so the low points came round before the high ones were reached.
An offer went through all its retries unless most members had signed, and the pace learned its cost only when it ended.

**Fix.** A version that all answering members have is renewed like a saved one, and offered again when there are eight. The backlog stops there. The caller is told that it can be found if two fifths of the members have signed, which Sybils alone cannot be.
The queue goes by deadline or by time waited, and hands one turn in eight to the less urgent. The pace is charged as bytes leave.

**Tests.** `TestAmongFewMembersRecordsAreRenewedByTheirLifetimes`, `TestWhenMostMembersAreOffAListIsPublishedWithinHalfOfTheCap` and `TestARecordThatExpiresInTheQueueIsNotCalledSaved` in `internal/dht`, and `TestNoUrgencyStarves` in `publish`.

**Cost.** While new keys wait, renewals have seven eighths of the backlog. A new field `held` in the owner's entries, which earlier releases ignore. Keys that wait only for the network to grow no longer count as queued.
