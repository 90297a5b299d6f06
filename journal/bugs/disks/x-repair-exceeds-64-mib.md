# Writing a damaged log anew took a node past 64 MiB

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node that used 39 MiB, with a store 60% full, peaked at 68 when it mended one bad byte.

**Cause.** All entries were made at once, and their list was copied twice.

**Fix.** The copies are taken 256 at a time while the core runs on, and its writes follow them into the new log. The marks are still taken at once.

**Test.** `TestASnapshotTakesAFullStoreInPieces` in `internal/dht` covers the new way. Only the tester's script measures the memory, and not with a full store.

**Cost.** None.
