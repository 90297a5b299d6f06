# One bad sector of a compacted store cost all 60 offers

**Found by** a tester of the last fixes, on real processes.

**How it showed.** The sector held about 6 of them.

**Cause.** A compacted log had frames of 64 KiB, each with one checksum.

**Fix.** They have about 2 KiB.

**Test.** `TestABadSectorCostsLittleOfACompactedLog` in `store` failed before.

**Cost.** A compaction makes more writes, and the log is 0.4% longer.

**What is left.** The frames at a sector's two ends go with it. The tester's script now loses 8 offers where 6 were in the sector, and still reports that.
