# After all members restart, empty keys timed out for half a minute

The fix of [K1](k1-stranded-copies.md) caused this.

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** All 45 members restarted with their disks. For 25 to 35 s, and 60 s under load, keys without records timed out and every page had a cursor. No answer was wrong. Restarting a third of them does not do it.

**Cause.** What a holder has handed over is not on its disk. So after a restart it says that it owes every copy beyond its radius, and whoever is catching up is unsure until those have been offered again.

**Fix.** Holders now [name what they owe](x-one-doubt-for-all-keys.md), so a member sees that it has all of it. Only asking them more often had left most members unsure for 15 s.

**Test.** `TestAKeyWithoutRecordsIsNotFoundSoonAfterAllMembersHaveRestarted` failed before. The tester's script passes.
