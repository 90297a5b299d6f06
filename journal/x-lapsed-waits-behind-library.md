# A renewed record that had lapsed once waited behind a whole library

**Found by** a tester of the core, on real processes.

**How it showed.** An owner had five renewed records of 30 s and a list of 4,000 keys in its queue, and was paused for 35 s. The five gave 404 for as long as the list took.

**Cause.** A renewal was urgent only until its record expired. It then stood among the keys that had never been published.

**Fix.** Such records have an urgency of their own, just after the renewals that are still in time. Among them the shortest-lived go first, since after a long sleep a whole library has lapsed too.

**Test.** `TestARecordThatHasLapsedOnceDoesNotWaitBehindALibrary` in `internal/dht`.

**Cost.** While a lapsed library is published again, changes and new keys share one turn in eight.
