# A folder that is emptied under a running node goes unnoticed for up to an hour, and is never written again (open)

**Found by** a tester of the last fixes, on real processes.

**How it showed.** With `store` and `lock` deleted, the node went on calling offers saved, and lost them all at the stop.

**Cause.** A folder without its lock's file is taken for a bare mount point.

**Fix.** None was tried.

**Test.** `TestALogThatIsDeletedWithItsLockIsWrittenAnew` in `store` is expected to fail.

**Cost.** None.
