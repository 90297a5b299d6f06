# LM1: renewed records expired while their owner imported a list

**Found by** a model that tested the system's limits, with `brink/import-starves-renewals`.

**How it showed.** An owner at the default cap renewed 500 keys with a lifetime of a minute, and was given 20,000 new ones. With no fault, 63 of 540 lookups of the 500 got 404.

**Cause.** A renewal got the first turn, but its lot took the next seven keys that were waiting, in order of point. Beside a long list those were all new, so a turn renewed one record and not eight.
The same mistake was in a second queue. Programs' words go in the order of asking, so a lease that was due stood behind every file that had been announced before it.

**Fix.** A lot first takes the renewals that are next in the queue, if they are in its part of the key space. That needs no scan past the new keys. Other neighbours may join only if no far more pressing renewal waits:
a new key only if none does, and a renewal only if it has at most twice as long to go as the soonest. A lease that is due goes by its deadline, like any renewal.

New keys keep their share of the turns, with one key in each, since nothing may starve.

**What failed.** With only that, an owner whose renewals need twice its cap saved 1,416 of its 3,800 keys in 15 minutes, which failed `TestARecordThatExpiresInTheQueueIsNotCalledSaved`.
So a key that has waited for a whole lifetime now gets a full lot of its like. Keeping live renewals out of the lots of lapsed ones made no difference, and was dropped.

**Cost.** An import is slower beside brief records. These are simulated, with 1,000 keys of a minute, 16,000 new ones, 90 s and the default cap.

| Import | Most expired at a time, before | After | New keys saved, before | After |
|---|---|---|---|---|
| A list, and a program's files | 180 and 471 | 0 | 9,432 and 9,696 | 2,838 and 4,306 |
| A list of long records | 789 | 0 | 1,632 | 891 |

It does not cure library-lapses, where the renewals alone exceed the cap. Over eight seeds, the mean number of lapsed records in that test's three cases went from 87, 137 and 71 to 69, 145 and 89, while single seeds range from 2 to 226.
Both sets of figures are from before the rule for overdue keys.

**Tests.** `TestRenewalsAreNotDisplacedByAnImport` and `TestALeaseIsRenewedBeforeTheNewFilesThatWereAnnouncedBeforeIt`.
