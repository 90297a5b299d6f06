# The checked histories at 25b87665

The scripts that this page names are in `journal/bugs/scripts/history-4` at 4460e890. `make history` [has replaced them](scripts.md).

`three-seeds.sh` drew three fresh seeds, and took 20 minutes on six cores.
The three histories run side by side. Each begins with 36 nodes, and has 20% mixed liars, 5% blocked pairs, 1% loss and steady churn. Between them they have 24 kinds of fault: the 16 of `checked/load.py`, `suspend` and `step` from `history/load2.py`, and `power`, `blackout`, `full`, `stall`, `dead` and `rush` from `load4.py`. In the third the liars' IDs are placed.

**The checker is `checked/check.py`, unchanged, with all 37 rules.** `load2.py`'s one adaptation applies only to changes of IP address, which these runs lack. `can-fail.py` was not run again.
`sort.py` groups the complaints, and changes no verdict. Read those that it marks `OTHER` first.

## Results at 25b87665

That script was run once, for the first three rows. Other probes shared its cores for about 7 minutes. **No seed passed all rules.**

| Seed | Faults | Broken rules |
|---|---|---|
| 6256119 | kill, power, cut, old, stall, late, owners, blackout | `missing_in_partition` 2, `short_page` 19, `success`, `watch_behind` 27, `watch_ended` 8 |
| 3752117 | empty, full, pause, squeeze, deaf, suspend, wave, exodus | `failed_once_stands` 2, `lapsed` 7, `short_page` 8, `success` |
| 3887295 | starve, dead, thin, move, rush, step, loss, all, with `--bits=4` | `lot_of_liars` 40, `short_page` 22, `watch_behind` 28, `watch_ended` 10 |
| 4410901 | `load2.py`, 40 nodes: kill, old, cut, late, all, owners | `lapsed` 2, `missing_in_partition` 50, `short_page` 13 |
| 4410902 | `load2.py`, 40 nodes: empty, pause, squeeze, wave, exodus, deaf | `lapsed` 2, `never_saved` 106, `short_page` 24 |
| 4410903 | 36 nodes: power, full, stall, dead, rush, blackout | `lapsed` 3, `short_page` 4, `success`, `watch_behind` 23, `watch_ended` 28 |
| 4410904 | 180 nodes and a hot key, as in [the leads](bugs/leads-since-da7dc983.md): power, cut, pause, empty | `missing_in_partition` 1, `short_page` 33, `success` |
| 4410905 | 36 nodes, no churn: blackout | None |

All other rules held in all eight, among them `forged`, `invented`, `expired`, `rollback`, `stale`, `revived`, `missing`, `lost`, `forgot`, `behind`, `false_saved`, `bad_receipts` and `crashed`.

| Complaint | What it is |
|---|---|
| `watch_ended`, and `watch_behind` in 6256119 and 4410903 | `stalled-disk-ends-watch` |
| `watch_behind` in 3887295 | `restarted-member-believes-liars-size`, in the cases that were read |
| `missing_in_partition` | All 53 were saved beyond the partition, with no live version from before it. docs/limits.md has that case, but B27 does not allow it |
| `short_page` | All reached the deadline of 10 s, and have a cursor. That is known |
| `failed_once_stands` | One `pointer set --once` that failed with `not_undone`. docs/limits.md has that case, but F6 and the rule do not allow it |
| `lot_of_liars` | Placed IDs fill the 8 closest receipts, which are all that the rule sees. Honest members held all 18 that were still live at the end, and the other 22 had ended |
| `success`, `lapsed`, `never_saved` | Open, and not cut down. See [the leads](bugs/leads-since-da7dc983.md) |

## Power cuts with `held`

The script is now [`disks/power_cuts`](../lab/scripts/disks/power_cuts.py), and ran with `--seed=1`. It takes 9 minutes. In 14 cuts of nine members and an owner of 18,000 long records, no signed version was lost, and 3,000 of 3,000 lookups were right afterwards. One cut came during the move to `held` and again during the start, three after a full disk, and four after a dead one.
A key that was ever withdrawn may be absent without a complaint, since `/v1/held` lists no withdrawals. With `--forget` the check fails, as it should.
