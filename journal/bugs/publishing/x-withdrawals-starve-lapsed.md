# While a list was withdrawn, records that had lapsed were not renewed

**Found by** a tester of the core, on real processes.

**How it showed.** An owner was withdrawing 2,000 keys that were not live, and was paused for 35 s. Its four renewed records of 30 s gave 404 for as long as was watched.

**Cause.** New keys [get all the turns of lapsed records](x-lapsed-waits-behind-library.md) once they have waited for a whole lifetime. A withdrawal has none, so it always had.

**Fix.** Such withdrawals get every other turn, and no more.

**Test.** A new case of `TestARecordThatHasLapsedSharesTheTurnsWithALibraryOfAnyLifetime` in `publish` failed before.

**Cost.** While records are lapsed, withdrawals of keys that are not live take up to twice as long.
