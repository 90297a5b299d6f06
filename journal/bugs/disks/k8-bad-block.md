# K8: one bad byte stopped a running node's writes for good

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** At the next compaction every write began to fail, and the status advised freeing space. A restart was refused, and the cure lost all offers, marks and copies.

**Cause.** Compaction copies from the file, and nothing else could make a new log, although the core has everything in memory.

**Fix.** When the log cannot be read back, the driver writes a new one from `Peer.Snapshot`. It also reads the log back every hour and when the node stops, so that damage is found while that is possible. A log that has lost its last writes counts as damaged too.

Damage that is found only at a start still stops the node, since going on would silently undo something. But the advice is now to rename the file, and the node then salvages every whole frame, even if the head is gone.

**Test.** `TestADamagedLogIsWrittenAnewFromMemory` in `internal/driver`, and `TestAllThatCanBeReadOfADamagedLogIsSalvaged` in `internal/host/store`.

**Cost.** One reading of the log an hour, and one at each stop. While a log is rewritten or salvaged, a full node takes more than its 64 MiB. Damage to the very last commit before a power cut still looks like a write that was cut short.

A tester of this fix found that nothing was salvaged if the first frame was lost with the head. The checksums' seed is now the first that two frames in a row agree on.
