# A reader on a small side returns a withdrawn record as settled

**Found by** a model that tested the core, with a node that was cut off with 4 of 12 members.

**How it showed.** The other eight saved a withdrawal, and the four went on giving the offer as settled until the partition healed.

**Cause.** A record needed no roll call, since one survivor had to be enough. The four look like the last survivors.

**Fix.** A reader must hear over a third of the roll to settle a record. Otherwise it finds the record as before, and hands it over as unconfirmed, with the reason `network_split`.
[settled.md](../../settled.md#a-small-side-settles-nothing) has the bar's reasons, the cost, and what no bar can cure.

**Test.** `TestAReaderThatIsCutOffWithFourOfTwelveDoesNotSettleAWithdrawnRecord`, for a member and a light client, before and after the far side has lapsed. The script is `partitions/small_side_settles`.

**The fix caused a bug,** which a model that tested the core found by reading. A call that passed this low bar ended the peer's suspicion of a partition, so its next page of providers could be spared the roll call.
Only a reader's or a writer's bar ends it now. `TestPassingTheBarToSettleLiftsNoSuspicionOfAPartition` shows that.
