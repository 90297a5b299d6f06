# R1: a reader went back past a withdrawal that it had seen

**Found by** two testers, one of records and one of histories, on real processes.

**How it showed.** A reader was shown a withdrawal by the holders, verified it, and answered 404. When it could later reach only holders who had missed the withdrawal, it returned the withdrawn record.

**Cause.** Marks were raised only for the versions on the page. Holders never put a dead version on a page, so a withdrawal or an expired update was verified and then forgotten, unless some stale holder listed its owner in the same lookup.

**Fix.** `Reading.mark` in `internal/dht/query/conclude.go` raises the mark of every version that was verified, also when the lookup times out. Liars can sign any number of withdrawals, so a lookup makes at most 40 new marks for versions that a fifth of the witnesses or fewer list.
Versions that more list, and those whose owner has a mark already, are not counted against that.

**Tests.** `TestAReaderThatHasSeenADeadVersionNeverGoesBackToTheOneBefore` and `TestLiarsWithdrawalsTakeFewMarksAndCrowdOutNoRealOne` in `internal/dht/query`.

**Cost.** A 404 for a withdrawn key now waits for one write, the first time, and fails if the disk does. A lookup marks up to 8 more owners of an honest key than it returns.
