# After all members restart, empty keys time out for half a minute (open)

The fix of [K1](k1-stranded-copies.md) caused this.

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** All 45 members restarted with their disks. For 25 to 35 s, and 60 s under load, keys without records timed out and every page had a cursor. No answer was wrong. Restarting a third of them does not do it.

**Cause.** What a holder has handed over is not on its disk. So after a restart it says that it owes every copy beyond its radius, and whoever is catching up is unsure until those have been offered again.

**Tried.** Asking the holders every second, where the pause now grows to 10 s, took the last member's doubt from 41 s to 26 s in one run on virtual time. Most were still unsure for 15 s, so it was not kept.
A cure has to keep hand-overs on disk, and still notice a home that has lost its own meanwhile. That has not been tried.

**Test.** `TestAKeyWithoutRecordsIsNotFoundSoonAfterAllMembersHaveRestarted` is expected to fail.
