# A watch on the small side of a partition went on denying a saved record

**Found by** a model that tested the roll call on real processes.

**How it showed.** Six of 20 members were cut off, beside five liars who answered on both sides. The large side then saved a second provider, a first provider and a pointer.
Five minutes later one of three watches on the small side still showed its page without a cursor, or its pointer's 404, in both of two runs. Plain lookups there failed as `network_split`.

**Cause.** A watch looks again only if two holders do not confirm its page. Holders on its own side always do. Its one sign of a partition was that most of the key's 16 closest members were silent, which depends on the key.

**Fix.** A confirmation now counts only while `Roll.SeemsWhole`. Otherwise the watch makes an ordinary lookup, which calls the roll.

**Cost.** Those lookups come out of the budget that all of a node's watches share, so a node with many watches takes long to get to each. The polls need a minute or two to show a partition, and a page can be wrong for that long.
On a healed network where under two thirds answer, or in a club that has no roll yet, watches use more of that budget than they did.

**Not tried.** A roll call for each confirmation would be exact, and would cost several times the budget among a hundred members.

**Test.** `TestAWatchOnTheSmallSideOfAPartitionStopsDenyingAKey`. All 12 of its watchers fail without the fix. The script is `partitions/watch_on_the_small_side`.
