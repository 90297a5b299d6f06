# An owner on a slow line let most of its library expire (open)

**Found by** a tester of the core, on real processes.

**How it showed.** With a round trip of 1.2 s and no loss, 80 of an owner's 100 saved keys gave 404, for as long as was watched.

**Cause.** Such a peer counts as strained for good, and a strained owner renewed one record at a time, which took 7 s each.

**Fix.** Renewals now go side by side in a record's last minute, which is too late for a large library. The rest is left to land: going one at a time only while all that wait could each take a whole minute. With that the test and the tester's script pass.

**Test.** `TestAnOwnerOnASlowLineKeepsItsLibraryLive` in `internal/dht` is expected to fail.
