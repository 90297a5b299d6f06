# After a partition, readers of unsure homes kept a young network overloaded (partly fixed)

**Found by** a tester of the core, on real processes.

**How it showed.** 44 members, all under 10 minutes old, were cut in two for 50 s while 2,800 records were updated. Lookups that take 15% of the caps then filled them for two to three minutes. From a minute after the healing, 21% of those of saved keys were refused or took over 5 s.

**Cause.** A newcomer goes after every member that offers it a version which it lacks, so after the healing all homes were unsure. Every page then had a cursor, which led to an empty page. The core read that up to five times, and `Find` asked for it again until its deadline.
That load slowed the repair which would have ended the doubt. On virtual time, members who were 11 minutes older were never unsure.

**Fix.** A congested reader does not read an unsure home again, and `Find` does not ask again for such a page.

| On virtual time, one run each | Lookups of saved keys that failed in the 40 s after the healing |
|---|---|
| Before | 554 |
| The first change | 279 |
| Both | 54 |

The tester's script passes: 3 of 3,864 failed from a minute after the healing, in one run.

**Test.** `TestACongestedReaderAsksAnUnsureHomeOnlyOnce` in `internal/dht/query` failed before. Only the script covers the change in `Find`.

**Cost.** A congested node times out at once on a key without records, where it might have said "not found" a few seconds later.

**What is left.** In that run, keys without records still timed out for two minutes. The members cannot tell their neighbours from a holder of much more, as in `TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly`, which is expected to fail.
