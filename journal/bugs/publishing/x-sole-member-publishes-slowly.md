# A community's only member published three keys in two seconds

**Found by** a tester of the first fixes, on real processes. The fix for P8 had caused it.

**How it showed.** Of 600 keys that last two minutes, most were never out.

**Cause.** Each publish waits for a client's visit, and only two ran at once, because the member's lists counted as young. With nobody to compare them with, they stayed so.

**Fix.** The commit "replication: hand strays over in bulk, and serve only when caught up" cured it on the way: the only member's lists now come of age, so 24 publishes share each visit. The test fails before that commit and passes with it.

**Test.** `TestTheOnlyMemberKeepsALibraryAlive` in `internal/dht`.

**Cost.** None.
