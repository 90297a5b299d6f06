# A paused terminal stopped the node

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After Ctrl-S the node went deaf at its next line of log, and calls outlived their deadlines.

**Cause.** Notices were logged by whichever goroutine had caused them, which was mostly the socket's reader or the timer.

**Fix.** The driver's notices go through a bounded queue to a goroutine of their own.

**Test.** `TestALogThatNobodyReadsDoesNotStopTheNode` in `internal/driver`.

**Cost.** Notices beyond 256 are dropped while the log is stuck.
