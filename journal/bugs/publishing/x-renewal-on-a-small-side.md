# A renewal on the small side of a partition was called saved

**Found by** a model that tested the roll call on real processes. [The roll call's page](../../roll-call.md) had foreseen it.

**How it showed.** Eight of 26 members were cut off, and nobody lied. One of them owned a record that lived 90 s, and went on calling each renewal saved. The large side said "not found" from a minute after its own copy had expired.
In a partition of 50 minutes among 40 members, single records and libraries were denied in this way hundreds of times, by members and by a gateway.

**Cause.** A renewal of a saved version called the roll only if its owner's list was short, which takes 12 minutes or more.

**Fix.** A renewal is spared the call only while `Roll.SeemsWhole`, which also goes by the polls, the latest call and the members whom the renewal has just asked.

**What is left.** A library's lot asks no fair sample itself, so by the code it can be called saved until the polls show the partition. Two simulated partitions without liars did not show that.

**Test.** `TestARenewalOnTheSmallSideOfAPartitionIsNotCalledSaved`, which fails on commit 62932bd1. The script is `partitions/renewal_on_the_small_side`.
