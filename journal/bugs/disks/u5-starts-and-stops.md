# U5: a stuck disk held up a shutdown, and things that the node can do without stopped a start

**Found by** a model that reviewed the code, and by one that tried inputs from the reports of similar programs.

| How it showed | Cause | Fix |
|---|---|---|
| `Close` never returned on a stuck disk | It waited for the writer without a limit | It returns an error after 20 s. All that was confirmed is durable already |
| A list of members that did not parse stopped the start | It was treated like an offer or a mark, which cannot be replaced | The node warns, and joins afresh |
| The node did not start in a shared folder of a virtual machine | Such file systems refuse to sync a folder, with EINVAL | That answer, and "not supported", count as nothing to do |
| `SetNames` called a sound disk stalled | Its 8 s ran on while it waited behind another call, or while the process was paused | It goes by the progress of any call, and counts the seconds in which it has run |
| On Windows, a full disk had the log closed and read back at every try | Only ENOSPC counted as full | Windows' two errors count too, and so does a used-up quota |

An unreadable archive was not reported either, which [U1](u1-read-error-taken-for-loss.md) covers.

**Cost.** After such a `Close`, the folder stays locked until the disk answers or the process ends.

**Tests.** `TestAStuckDiskDoesNotHoldUpClose` in `internal/driver`, `TestAListOfMembersThatCannotBeReadDoesNotStopAStart` in `internal/dht`, `TestNamesThatWaitBehindALongCallBlameTheDiskOnlyOnceThatStandsStill` in the root package, and `TestAFolderThatCannotBeSyncedIsNoError` in `internal/files`. The change for Windows has not been run there.
