# K12: a full holder declined a longer update, and went on vouching for the version before it

**Found by** reading, and by the store's own tests with 10,000 hoarders.

**How it showed.** Those IDs take 97% of every store, and an owner then has room for one short record. If 8 holders took a longer version and the rest declined it, the rest made a quorum for the old one. A reader who missed the 8 was given that.

**Cause.** Declining an update left no trace.

**Fix.** The holder notes, on disk, that its copy is *outgrown*, and says so in each answer that speaks of it. If most replicas do and some members are silent, a quorum does not end the lookup. The reader asks the silent twice more, and through other members.
If the update cannot be had even so, the older version is returned: every holder may have declined, and then it is still the saved one.

Three other ways lost on paper. Dropping the old version loses a saved record whenever all decline ([room.md](../../room.md)). Listing the new number without its record makes an honest holder look like a liar. Answering as no replica would let any hoarder take
the honest holders' votes away from any key.

**Tests.** `TestHoldersWithNoRoomForAnUpdateDoNotVouchForTheVersionBeforeIt` failed before the fix. `TestAHolderThatHasDeclinedAnUpdateSaysSoUntilItTakesOne` covers the store. It was not run on real processes.

**Cost.** One flag in `Answer`. A lookup of a page with an outgrown record takes three more patiences if any member is silent, and a hoarder can bring that about. Caches do not pass the flag on, but their own lookups heed it.

## Room for the update

**Cause.** In the last part of a store an owner's share was one short record, so those IDs kept every longer update from being saved.

**Fix.** An identity that holds little may always grow its record to the greatest size. That is room for each of the 10,000 too, so the reserve now has 864 bytes for each, where it had 576. An identity's two accounts share them.
The quota grows from 22 to 25 MiB, all of it reserve, so an archivist and the victims of a few hoarders have what they had.

**Test.** `TestTenThousandIDsLeaveRoomForALongerUpdate` was expected to fail. Its IDs now also grow their own records, in six orders, and take at most 96%. 300 owners must then each store a record and grow it.

**Cost.** Up to 3 MiB of memory, in a store that over 10,000 owners have filled. With [half as many marks in memory](../lookups/r10-marks-hide-records.md), `make full-store` peaks at 59.2 MiB, where it was 56.5 (real, one run on a busy machine). An owner with several records at a holder is still held to its share, and about 11,000 IDs still fill a store, as enough of them must.
