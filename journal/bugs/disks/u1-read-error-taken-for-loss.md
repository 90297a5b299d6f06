# U1: one second of read errors made a large holder drop its records, and delete their files

**Found by** a model that tested the holders and their disks, on real processes.

**How it showed.** Each record that was asked for while the disk answered EIO was dropped, and the request was answered without it. One second cost 16,970 of 17,000 records, and the next sweep deleted their sound files. The status showed nothing.

**Cause.** The store told a bad sector from an absent disk by reading the start of the file. The system answers that from its cache, so every error passed for a bad sector, and a bad sector for a loss. The same mistake was in three more places:

- A start took zeros for what it could not read in `held`.
- A failed read of `marks` replaced a page or the whole file, and a lookup went by the floor, which hides live records.
- A log that could not be read back was replaced before the copies that had just left it were durable in `held`.

**Fix.** The guess is gone. A read that fails refuses the requests for that key alone, and is tried again every 2 s. The status reports it until it succeeds. A read that hangs for 8 s counts as failed. The same holds for `marks`. A start that cannot read a file of `held` fails, and says how to have that file salvaged, as for `store`. A new log takes the old one's place only after the writes to `held` and `marks`.

**Cost.** The keys in a sector that is really bad are refused at this holder until they are renewed, and the next start takes the operator's word: see [U7](u7-bad-sector-in-held.md). A bad sector in `marks` stops the node's writes at the next fold, until the file is deleted.

**Tests.** `TestAHolderKeepsAllThatItSignsForWhicheverDiskCallFails` in `internal/driver`, the three tests of `unreadable_test.go` in `internal/host/store`, `TestABadSectorCostsOnlyItsKeyAndIsReportedUntilItCanBeRead` in `storage`, and `TestAnArchiveThatCannotBeReadFailsItsLookupsAndIsReportedUntilItCan` in `query`.
