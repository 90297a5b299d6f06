# IP1: a restored node took an IPNS name back

**Found by** a model that checked recorded histories, with `recorded/restored-node-takes-name-back`.

**How it showed.** A machine was restored from a backup, and its Kubo republished the old record while the line was down. Once the line was up, that replaced the saved update at every holder.

**Cause.** The ledger takes a word that was given since the start for the latest. That is true of the user, but a restored program repeats the past. Neither the owner nor the holders compared the two IPNS records.

**Fix.** The name's own record decides in each place where two versions meet.

- `Row.Learn` keeps the newer of two live records, whatever their edits. The caller of the older gets 409.
- A row that is new since the start asks the holders before it signs, as one from the disk does. So the old value is not shown even for a moment.
- A record with the number that the row already has is a renewal and keeps its edit, so it loses to an update beyond a partition.
- Holders keep a displaced version whose IPNS record is the newer, refuse its displacement in a lot, and show it to the owner.

**Cost.** A name's first publish within the longest lifetime of a restart takes one more round trip. Holders that lack this fix do not keep the displaced version, and the wire format is unchanged.

**What is left.** That is name-across-partition. The owner has lost its whole disk, all who hold the update are beyond a partition, and the owner is off when that ends. Readers who have not seen the update then get the old record until the owner is back.
Holders, repair and readers order an owner's versions by their number alone, and summaries carry nothing else. A holder that refused the higher number would be outvoted, and repaired for ever. That was reasoned and not built.

**Tests.** `TestARestoredOwnerDoesNotTakeANameBackEvenForAMoment`, `TestOfTwoRecordsOfANameTheNewerStandsWhicheverWasGivenLater`, and the three that begin with `TestANamesUpdateBeyondAPartition`.
