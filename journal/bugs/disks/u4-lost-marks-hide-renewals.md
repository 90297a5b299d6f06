# U4: a reader that had lost `marks` hid a record's renewals for good

**Found by** a model that tested the holders and their disks, on real processes.

**How it showed.** The reader looked a record up just after it had expired. Its owner then renewed it, and this reader timed out while all others found it.

**Cause.** For a record that was not live and had no answer from the archive, the reader wrote the owner's whole floor as that key's mark. The floor has the number of a later edit under another key, and renewals keep their edit.

**Fix.** Only a withdrawal gets that mark, since only a new edit can follow it. An expired offer stays under the floor, like a live one, and a renewal that is issued after the floor gets through.

**Cost.** If the lost file is later put back, it does not know of the expired version. No caller was given that version.

**Test.** `TestARecordThatIsSeenExpiredWithoutTheArchiveIsFoundOnceItIsRenewed` in `query`.
