# R10: a reader's marks hid a live record

**Found by** the soak (seed 2061), and shown on real processes by a tester of histories. The floors were known from reading.

**How it showed.** A reader saw an update that was never saved, and whose owner then died. It timed out on that key from then on, while others got the saved version.

**Cause.** The mark forbade the only version left, and the reader had kept the newer one's number and not its record.

**Fix.** A version that fewer than 8 witnesses list, while others lack it or no quorum was heard, is written beside its mark, and returned in place of older ones. Up to 512 are kept. The owner with the most gives way first, so liars push out only their own.
The record follows the 16 bytes of the mark's value, and earlier releases ignore it. It is not offered to the home.

**Test.** `TestAVersionThatWasNeverSavedDoesNotHideItsOwner` in `internal/dht/query`.

**Cost.** Up to 400 kB of memory and disk, and a second write for such a version.

## Floors

**How it showed.** Past 100,000 marks, a floor stood in for an owner's older marks, or everyone's, and hid all records from before it, seen or not. The page then lacked a live owner and had no cursor.

**Cause.** The marks under a floor were thrown away, so the reader could not tell a record that it had never seen from a rollback.

**Fix.** They go to an *archive*, a hash table in the file `marks` beside the log. A record that lies under a floor has its own mark fetched from there before it is judged. The core still does no I/O: folds and questions are entries
in its stream of writes, and the answers come before those are reported durable. A fold that cannot be written fails like any other write, and is put off while the disk is low.

The floors stay in the log, so the archive can only ever show more. Folds are numbered and pages have checksums: an archive that is missing, damaged or older than the log gives no answer, and the floor then holds.
So does a floor that an earlier release has made. Such a release ignores the file and goes by the floors, which it now has from 50,000 marks on. It makes no mark for a record exactly at a floor, so a tester got a rollback by going back and upgrading again.
Each frame of the log therefore ends with an empty entry once there is an archive, and the archive is dropped if the last frame lacks it. An earlier release that has written nothing at all would go unnoticed.

A tester broke the first form of this twice, on real processes. A fold spared only the marks last used, so a busy reader dropped records between the pages of one call. Each later look at a record now asks the archive too.
And a fold that met a full disk erased its marks all the same.

Two other ways lost on paper. Packing marks into 8 bytes of memory would only have moved the limit fivefold. Pages in the log need a filter in memory, of over a byte for each mark.

**Tests.** `TestAFloorHidesNoRecordThatWasNeverSeen` was expected to fail, and now passes. The others in `query/archive_test.go` and `store/archive_test.go` cover rollbacks, restarts and damage.
`TestANodeThatHasSeenMoreThanItHasMemoryForStillFindsOlderRecords` has real sockets and files. No power cut was tried on the new file.

**Cost.** Memory now has 50,000 marks, which pays for [more room in the store](../holders/k12-declined-updates.md). Beyond those, 20 to 40 bytes of disk for each, up to 256 MiB, and one read for each record under a floor. Every 3,125 new marks rewrite up to as many pages, and other writes wait for that, which on a slow card may take seconds.
If the disk fills up just then, lookups that need a new mark fail until there is room, where the log's reserve would have served them a little longer.

**What is left.** Where marks are really lost, with the file or beyond about 13 million in two days, the floor hides records as before until they are renewed. The reader's disk is then the same whether it had seen a newer version or none,
and the first forbids the record. `TestAFloorStandsInForMarksThatAreLost` runs both histories.
