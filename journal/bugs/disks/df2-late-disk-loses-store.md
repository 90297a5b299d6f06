# DF2: a running node wrote its store over the real one

**Found by** a model that tested the operator's tools, with `tending/late-disk-loses-store`.

**How it showed.** After a late mount, or a restore under a running node, all of 2,000 saved offers were gone. The log said "nothing lost".

**Cause.** Any other file in the log's place counted as damage, and damage was mended by writing the node's memory there. Any folder with a file `lock` counted as the node's own.

**Fix.** The store replaces only [a log that it has written itself](../../own-folder.md), in its own folder and beside its own identity. Otherwise the node reports `disk`, says what has changed, and writes no file there. It also reads the log's head before each write, since `cp` writes over a file without replacing it.

**Cost.** A node whose own older backup is put back while it runs now waits for a restart, where it used to write over the backup.

**Tests.** `TestAStoreThatIsRestoredUnderARunningNodeIsLeftAsItIs` has seven kinds of restore. `TestNoMountOrFullDiskLosesAnIdentityOrWhatWasConfirmed` has real mounts.
