# A disk that stalled for 15 s ended watches for good

**Found by** a model that checked histories, with `stalled-disk-ends-watch`.

**How it showed.** A watched key changed while the watcher's disk took no write. The stream ended with 503, and showed no later update.

**Cause.** A lookup fails if its mark cannot be written. A watch went on only after a time-out or a busy node.

**Fix.** It reports the disk's error as a time-out, and tries again at least every 30 s.

**Cost.** `find --wait` keeps waiting on a node whose disk stays broken, and says why.

**Test.** `TestAWatchOutlastsADiskThatFailsForAWhile`.
