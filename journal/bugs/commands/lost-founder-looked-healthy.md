# A founder without its store passed its health check

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** The founder of nine members started at a new address with only its identity. Every lookup timed out, yet `/healthz` and `status --check` were good for as long as it was watched.

**Cause.** A founder who waits for its first members makes no test lookup, and counts as healthy. This one looked the same but for the finding `store-lost`, which was only a warning.

**Fix.** That finding is a problem while the node has not joined.

**Cost.** A lone founder that has been moved or restored fails the check until `forget --anew`. It already did once any client had come.

**Test.** `TestAFounderThatIsAloneIsHealthyUnlessItHasLostItsStore`.
