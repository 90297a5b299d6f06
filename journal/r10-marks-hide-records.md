# R10: a reader's marks hid a live record

**Found by** the soak (seed 2061), and shown on real processes by a tester of histories. The floors were known from reading.

**How it showed.** A reader saw an update that was never saved, and whose owner then died. It timed out on that key from then on, while others got the saved version.

**Cause.** The mark forbade the only version left, and the reader had kept the newer one's number and not its record.

**Fix.** A version that fewer than 8 witnesses list, while others lack it or no quorum was heard, is written beside its mark, and returned in place of older ones. Up to 512 are kept. The owner with the most gives way first, so liars push out only their own.
The record follows the 16 bytes of the mark's value, and earlier releases ignore it. It is not offered to the home.

**Test.** `TestAVersionThatWasNeverSavedDoesNotHideItsOwner` in `internal/dht/query`.

**Cost.** Up to 400 kB of memory and disk, and a second write for such a version.

**Still open: floors.** Past 100,000 marks a floor stands in for an owner's older marks, and hides its records from before that, seen or not. A reader with bounded memory cannot tell the two apart, and to return them could be a rollback.
To time out instead would let liars, who are the first to get floors, stop the lookups of any key that they store a record under. A cure needs marks that are looked up on disk, which the core has no way to do, and was not tried.
`TestAFloorHidesNoRecordThatWasNeverSeen` is expected to fail.
