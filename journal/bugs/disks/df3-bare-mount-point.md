# DF3: what was confirmed while the disk was away went to the bare mount point

**Found by** a model that tested the operator's tools, with `tending/bare-mount-point-takes-writes` and `tending/block-goes-to-bare-mount-point`, and by one that tried inputs, with the cases `store-link-*`.

**How it showed.** With the disk unmounted, `/healthz` gave 200, and 19 offers that got 200 were gone after a restart. So was a block. A store behind a symbolic link was replaced by an empty one if its disk was away at a start, and was left behind at a compaction.

**Cause.** A refused start had left `lock` on the mount point, which was all that the store asked of a folder. The other files were written by path with no check. A link without a target gives the same error as no file, and a rename replaces a link.

**Fix.** Every file of the folder goes through [one check](../../own-folder.md), and an idle node makes it every three seconds. A start that is refused removes the empty store, the lock and the folders that it has made. A link without a target is an error of its own, and a rewrite goes to a link's target.

**Cost.** A start is refused while a linked file's disk is away. A token file or a file for receipts that the command has made still stays after a refused start.

**Tests.** `TestANodeWhoseFolderIsAwayConfirmsNothingAndSaysWhy`, `TestARefusedStartLeavesNothingBehind`, `TestAFileWhoseDiskIsAwayIsNotAbsent`, `TestAFolderWithALockIsNotTakenForTheNodesOwn` and `TestALogBehindALinkStaysThere`.
