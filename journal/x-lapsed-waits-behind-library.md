# A renewed record that had lapsed once waited behind a whole library

**Found by** a tester of the core, on real processes.

**How it showed.** An owner had five renewed records of 30 s and a list of 4,000 keys in its queue, and was paused for 35 s. The five gave 404 for as long as the list took.

**Cause.** A renewal was urgent only until its record expired. It then stood among the keys that had never been published.

**Fix.** Keys that have no live version go by when they began to wait, plus their lifetime, or half of it if they have lapsed. An urgency of their own was tried first, and starved new keys where the cap cannot carry the renewals.

**Test.** `TestARecordThatHasLapsedOnceDoesNotWaitBehindALibrary` in `internal/dht`.

**Cost.** While short-lived keys fill the queue, a new long-lived one may wait for as long as it is to live.
