# A founder that started while it was cut off passed its health check

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** `/healthz` said 200 and the status "Waiting for the first members", while every lookup timed out.

**Cause.** N5's fix covered a founder that had joined. One that is restarted stays in the role of joining, where having no bootstrap peers still meant being alone.

**Fix.** It is alone only if it remembers nobody either.

**Test.** `TestDiagnosis` in `api` failed before.

**Cost.** None.
