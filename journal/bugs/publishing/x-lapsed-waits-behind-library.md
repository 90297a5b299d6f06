# A renewed record that had lapsed once waited behind a whole library

**Found by** a tester of the core, on real processes.

**How it showed.** An owner had five renewed records of 30 s and a list of 4,000 keys in its queue, and was paused for 35 s. The five gave 404 for as long as the list took.

**Cause.** A renewal was urgent only until its record expired. It then stood among the keys that had never been published.

**Fix.** Records that have lapsed have a queue of their own, the shortest-lived first, which takes turns with the new keys, unless those have waited for a whole lifetime and live no longer. Putting them first, and ordering both by lifetime, each starved new keys where the cap cannot carry the renewals.

**Test.** `TestARecordThatHasLapsedOnceDoesNotWaitBehindALibrary` in `internal/dht`, and `TestRecordsThatKeepLapsingDoNotStarveANewKey` in `publish`.

**Cost.** While both wait, new keys may have only half of the turns.
