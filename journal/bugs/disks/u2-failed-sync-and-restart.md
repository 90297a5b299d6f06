# U2: after a failed sync and a restart, a holder signed for records that were not on its disk

**Found by** a model that tested the holders and their disks, on real processes.

**How it showed.** The host of a virtual disk was full for some seconds, and the node was restarted meanwhile. After a later reboot its store was corrupt, and 41 to 96 of the 3,000 records that it had signed for were gone.

**Cause.** After a failed sync, Linux keeps the pages in its cache and marks them clean. The next start read the frame from there, and took it for durable after a sync that had nothing to write. When the owner sent the records again they were no change, so they were signed for without a write.

**Fix.** A file's head is written only after a sync has succeeded. A start now writes all that lies beyond the head's end again, in the log and in each file of `held`, and then syncs. `marks` needs nothing, since the log keeps the marks of a fold until that has succeeded.

**Cost.** A start rewrites at most one batch in each file. It fails if the disk still refuses that write.

**Test.** `TestAHolderKeepsAllThatItSignsForWhicheverDiskCallFails` in `internal/driver`, and `TestWhatAStartFindsOfAWriteWhoseSyncHasFailedOutlastsAPowerCut` beside it. They run the real store on a model of the system's cache, and `-disk-seed` gives other runs of the first.
