# A withdrawal that met a full disk was forgotten at the next restart

**Found by** a tester of the first fixes, on real processes.

**How it showed.** A DELETE failed on a full disk. Space was freed, the node was healthy, and after a clean restart it renewed the offer.

**Cause.** The intent was only in memory until its next try, which could be five minutes off.

**Fix.** An entry that could not be written is written as soon as the disk takes writes again, and all back-offs are cleared.

**Test.** `TestAWithdrawalThatMetAFullDiskIsWrittenOnceThereIsRoom` in `internal/dht`.

**Cost.** None. A node that is stopped while its disk still fails loses the intent, and its caller was told that the call had failed.
