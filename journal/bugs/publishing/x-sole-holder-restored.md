# An owner that had restarted did not notice that a small community's only holder had lost its new keys

**Found by** a tester of the operator's tools, on real processes. [The checks on findable versions](x-small-community-loses-updates.md) had left it.

**How it showed.** An owner of 400 keys provided three more after the holder's backup, and restarted. The holder was restored. The three were not found, though their owner ran and listed them as findable.

**Cause.** An owner watches the 32 versions that it has offered last. After a start it offers all again in order of point, so those were old ones, which the backup had.

**Fix.** They are kept in order of signing. So the last to be signed is always watched, and a backup that lacks any lacks that one, until the owner signs again. The order first came from the versions' numbers, [which was wrong](../clocks/x-fast-clock-crowds-watch.md).

**Test.** `TestAnOwnerThatHasRestartedStillWatchesItsLatestKey` in `internal/dht` failed before.

**Cost.** None.
