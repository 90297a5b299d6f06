# K12: a full holder declined a longer update, and went on vouching for the version before it

**Found by** reading, and by the store's own tests with 10,000 hoarders.

**How it showed.** Those IDs take 97% of every store, and an owner then has room for one short record. If 8 holders took a longer version and the rest declined it, the rest made a quorum for the old one. A reader who missed the 8 was given that.

**Cause.** Declining an update left no trace.

**Fix.** The holder notes, on disk, that its copy is *outgrown*, and says so in each answer that speaks of it. If most replicas do and some members are silent, a quorum does not end the lookup. The reader asks the silent twice more, and through other members.
If the update cannot be had even so, the older version is returned: every holder may have declined, and then it is still the saved one.

Three other ways lost on paper. Dropping the old version loses a saved record whenever all decline ([room.md](room.md)). Listing the new number without its record makes an honest holder look like a liar. Answering as no replica would let any hoarder take
the honest holders' votes away from any key.

**Tests.** `TestHoldersWithNoRoomForAnUpdateDoNotVouchForTheVersionBeforeIt` failed before the fix. `TestAHolderThatHasDeclinedAnUpdateSaysSoUntilItTakesOne` covers the store. It was not run on real processes.

**Cost.** One flag in `Answer`. A lookup of a page with an outgrown record takes three more patiences if any member is silent, and a hoarder can bring that about. Caches do not pass the flag on, but their own lookups heed it.

**Still open.** Those IDs still fill the store, and a longer update is then not saved. Room for every small owner to grow to the greatest size would be room for each of the 10,000 too, which is 5.8 MB more. That would have to come out of the 64 MiB, or
out of the half of the store that one archivist may use. `TestTenThousandIDsLeaveNoRoomForALongerUpdate` shows it, and is expected to fail.
