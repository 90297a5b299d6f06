# DF8: a full disk looked healthy, a blocked log held up a stop, and one error of fallocate kept a node from serving

**Found by** a model that tested the operator's tools, with `tending/full-disk-looks-healthy`, and by one that tried inputs, with the cases `stop-with-blocked-log` and `store-fallocate-einval`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `provide` and `block` failed for a full disk, and `/healthz` gave 200 for the 90 s that were watched | Only the store reported the disk, and it has a reserve | Any file of the folder that finds no room has the store try a small file, until that can be written | `TestAnIdleNodeReportsAFullDiskOnceACallHasFailedForIt` |
| With a log that nobody read, the node ignored two signals | The core's notices were dropped in that case, and the command's own lines were not | The command waits a second for a line, and then drops lines until that one is out | `TestALogThatNobodyReadsHoldsUpTheNodeOnlyOnce` |
| Where `fallocate` says EINVAL, the node reported `disk` for ever | Only "not supported" led to writing zeros | So does EINVAL | `TestAFileSystemThatCallsFallocateInvalidGetsZeros` |

**Cost.** A log that stalls for over a second loses lines. A full disk that no write has yet run into is still not reported.
