# DF5: one bit cost a salvage 256 offers, and a refused list was partly published

**Found by** a model that tested the operator's tools, with `tending/one-bit-loses-256-offers`, and by one that tried inputs, with the case `batch-refused-partly-published`.

**How it showed.** After one flipped bit, a salvage lacked 256 offers that had got 202. A list that filled the disk got 503, and its first keys were published all the same.

**Cause.** A whole write has one checksum. A list is taken 256 keys at a time, and only one kind of error said how far that had come.

**Fix.** A frame of over 4 KiB has a checksum after every 2 KiB, by which a salvage keeps its sound parts. Each has the form of an entry that deletes an unused key, so the format is the same and a write is still all or none. Parts beyond the end that the head confirms are not taken, since they may be left of a write that was cut short. The error for a failing disk says how many keys were taken, and how many more may be.

**What was considered.** With several frames for one write, a power cut can keep a later one without the first. A later write of the same length would then bring it back. Repairing single bits by the checksum would have passed the script, and done nothing for a bad sector.

**Cost.** Large writes and compacted logs grow by up to 1%. If the head is lost too, a damaged frame is still lost whole.

**Tests.** `TestDamageInALargeWriteCostsASalvageOnlyItsParts`, `TestASalvageTakesNoPartOfAWriteThatWasCutShort` and `TestAListThatFillsTheDiskSaysWhichKeysWereTaken`.
