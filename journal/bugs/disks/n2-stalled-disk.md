# N2: a node with a stalled disk failed every call and passed its health check

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With `fsync` held up, lookups timed out and `POST /v1/batch` never answered, while `/healthz` gave 200.

**Cause.** The disk counted as failed only when a write returned an error, or when 65,536 were waiting. Nothing timed a write.

**Fix.** The driver tells the core that the disk has failed once writes have waited for a lookup's whole time without progress. That ends every call that waits for the disk, and shows in the status, the health check and the metrics. The next write that succeeds ends it. Time in which the process stood still is not counted.
The file of names had the same fault: `SetNames` now has a deadline, and `list` no longer waits behind it.

**Test.** `TestAStalledDiskEndsCallsAndIsReportedUntilItAnswers` in `internal/driver`. The deadline of `SetNames` has no test of its own.

**Cost.** On a disk that takes longer than that for one sync, publishes fail where they were slow. A stall is noticed only once there is something to write. `Close` still waits for a write that has stalled.
