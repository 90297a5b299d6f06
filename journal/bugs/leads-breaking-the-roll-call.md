# Leads from breaking the roll call

A model tested [the roll call](../roll-call.md) on real processes at 9cb4f2f3, on three busy cores. It follows [the first leads](leads-roll-call.md). A lead is not a known bug.

## The finds

| Find | Real runs at 9cb4f2f3 | Without the trigger | With the fix |
|---|---|---|---|
| [Newcomers pass by others' word](holders/x-newcomers-pass-by-word.md) | 30 of 30 lookups denied, twice | None | None |
| [Forgetting one member](membership/x-forget-and-newcomers.md) | 15 of 15 denied, twice | None | None |
| [Forgetting after replacements](membership/x-forget-and-newcomers.md) | 12 of 12 members could not save, twice | All saved | All saved within 2 minutes |
| [Four liars claim a roll](membership/x-liars-claim-a-roll.md) | 14 of 14 could not save, twice | All saved | All saved |
| Five such liars among 21 | 16 of 16 could not save | All saved, on the fixed build | The same failure. This is the open bug `claimed-roll` |
| [A light client's early link](lookups/x-light-client-with-an-early-link.md) | Every lookup denied from about the 40th minute, in clubs of 12 and 14 | None with a later link | None in the first minutes after the lapse, where the run ended |
| [young-club](lookups/x-roll-too-low.md#young-club) | Every lookup denied, in three runs | None | Open |
| [stale-forget](lookups/x-roll-too-low.md#stale-forget) | Both sides saved, twice. The denial is shown only in simulation | Only the large side saved | Open |

The liars who claim a roll were the lab's, with one line changed. In the runs of stale-forget the time passed in restarts, and lookups across the cut timed out as `holders_catching_up`.
A run with 34 real minutes of partition did not show it, probably because members can take 40 minutes to leave the count.

## A partition of 50 minutes

The script is `partitions/long_partition`, with 13 of 32 honest members cut off beside 8 liars. There was no churn, loss or blocked pair. **None of its 18,686 lookups was wrong.**

| During the partition | Small side | Large side |
|---|---|---|
| Members' lookups | 6,458 with a cursor, 925 timed out | 7,383 whole |
| Through a gateway | 735 with a cursor, 166 timed out | 901 whole |
| Light clients | 369 with a cursor, 82 timed out | 443 whole, 7 with a cursor, 1 timed out |
| Single publishes | 154 findable, none saved | 154 saved |
| New keys of a library | None saved | 280 saved |

None of the lookups from 60 to 130 s after the healing failed, though 336 of the members' 752 had a cursor. All of those were of the hot key, whose page was probably full by then. A network of 40 has no caches. The run was not repeated with the fixes above.

## Earlier finds, run again

The small side's renewals were not called saved. Its watches stopped denying within 65 s. Three newcomers did not let half of ten save. After five of 12 had left and two had joined, the status named the wait and `forget` listed the five.

## A checked history

Seed 6610431 ran with the first fixes to `forget`, claims and light clients, and `--nodes=14 --newcomers=1 --rate=4 --writes=0.7 --watches=10 --keys=50 --libraries=100 --lights=0.4 --doors=12 --churn=24 --calm=70 --faults=bridged,cut,all,shift,swap,old,empty,pause,kill`.
It had no denial, false "saved", rollback or stale answer on a healed network. Three answers during outages were stale, and four called a running owner offline.
It broke `absent_answered` (16 of 52), `gateway_success` (4 of 171) and `overdue` (148 of 11,434). The cores were shared with hundreds of other nodes, and these were not traced.

## Tried, with no wrong answer

- Five libraries with lifetimes of 5 minutes were renewed on a small side beside liars. No key was denied while its owner called it saved.
- Newcomers whose clocks were 8 minutes slow dated their first records rightly. Those that were as fast gave records 8 more minutes, as at 6c279caf.
- Three of nine were cut off while the rest saved with two newcomers. Their lookups timed out.

## Read from the code, and not run

- For the longest lifetime after a `forget`, a node ignores all claims of a larger roll. After a restart it should so let newcomers lift a small side.
- A light client counts members who are back with an old, small roll, since it ignores `Back` and `Enrolled`.
- A newcomer ignores even its voucher's larger roll if most of its list say that they are current. Liars can be most of a very small side.
- Two members who return with a roll from before a lawful fall can keep a small club from saving after its next night.

Panels, glances, scouts under load, shards and the renewals' share of a full cap were read and not run.
