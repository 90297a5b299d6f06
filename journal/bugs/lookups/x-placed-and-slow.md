# Placed IDs can deny a key while the members of a small network are slow

**Found by** a model that checked [a change to the reader's rule](../../test-changes/repeated-runs.md#the-second-reading). The bug shows without that change.

**How it showed.** 26 real members saved a record. Then 32 IDs were placed around its key, and said that they held nothing. While the members were prompt, clients found the record.
Once each member was paused for about 12 s at a time, 5 of 60 lookups said "not found", all in one of two runs. In a run without the pauses, all found it.

In simulations it is enough that 14 members answer 4 s late beside 24 placed IDs. IDs that replay an old version have that returned as settled. With 16 members that are 12 s late, 12 placed IDs were enough for that, at a reader that had just restarted.
The placed IDs were always over a fifth of all IDs. Except in that last case, they came after the record was saved.

**Cause.** This is from reading the code, and was not traced. A lookup settles when most of those asked have answered and 40% of the polls are prompt. The placed IDs are most of those asked.
The polls are prompt for a while after the members have become slow. In so small a network the placed IDs also get a fair part of the polls, so chance takes them over that bar later on.

**Fix.** The roll call ended the denials, since its panel weighs IDs by the space that they stand in. An old version still settled, because the lookup's own sample was all placed IDs, and spared it the call.
A reader among up to 128 members now makes that call whenever a fifth of its list is packed together.

**Cost.** Each lookup in a small network with such a cluster takes a roll call. Light clients were not changed or tested.

**Tests.** The two in `placed_slow_test.go`. The denial's passed on 9 seeds and the old version's on 3. Nothing was run on real nodes.
