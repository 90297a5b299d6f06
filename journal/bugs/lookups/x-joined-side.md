# Seven members and a newcomer save beyond a partition, and the rest deny it

This is the open bug `joined-side`.

**Found by** a model that tested the core, by reading `lookup/split.go`.

**How it shows.** A club of 12 is split into five and seven, and one more member joins the seven. A publish there gets 8 receipts. The five said "not found" in 27 of 30 lookups over two runs, and timed out in the rest.
Nobody lies. If the newcomer joins just before the partition, every lookup times out.

**Cause.** A reader takes under 8 listed members who are silent for too few to have saved a record, in `evidence.tooFewToSave` and `Count.MayBeSplit`. A writer in a community of up to 32 saves with any 8, whether or not the silent have heard of them.

**Not tried.** The reader cannot tell this from seven members who have left. The writer can tell that five are silent, and that one signer has joined since. It could count only the signers that were listed before the silence began,
at the price that a club which has just lost members saves nothing with newcomers until the lost have lapsed.

**Test.** [The roll call](../../roll-call.md) has since cured it, and `TestARecordThatSevenHaveSignedWithANewcomerBeyondAPartitionIsNotDenied` passes. The script is `partitions/newcomer_on_the_far_side`.
