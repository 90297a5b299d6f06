# Updating the same list again hid the holders' restore

**Found by** a tester of publishing, on real processes, in 2 runs of 2. It is a gap in [an earlier fix](x-list-hides-restore.md), and was there before that too.

**How it showed.** An owner withdrew a key, and then updated a list of 200. All 10 members were restored from backups that lacked both, and the owner updated the same list again. Two minutes later readers still got the withdrawn offer.
With one holder, 25 new keys were not found in the same way, though their owner listed them as findable.

**Cause.** The latest 32 versions stand for all that have left the watch. One that leaves for lack of room is asked about. One whose key gets a new intent is not: `prune` drops it, or `watch` replaces it. The restored holders take the new versions, so no later check finds anything missing.
By the code, renewals or a change of address do the same.

**Still open** (P12). No fix has been tried. The holders would have to be asked about the watched version before they are offered the next, since afterwards they show the new one either way. That changes the order of every publish.

**Test.** `TestAnOwnerNoticesARestoreThoughItUpdatesItsLatestListAgain` in `internal/dht` is expected to fail.
