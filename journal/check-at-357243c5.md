# The last check, at 357243c5

The scripts that this page names are in `journal/bugs/scripts` at 4460e890, and [scripts.md](scripts.md) says what has replaced them.

`three-seeds.sh` ran once, for 21 minutes on 8 cores, with the checker unchanged. **No seed passed all rules.** Other work shared the machine, whose load on 32 cores was sampled at 9 to 148, mostly 40 to 80. The probes below shared the 8 cores for 15 minutes.

| Seed | Faults | Broken rules |
|---|---|---|
| 488106 | kill, power, cut, old, stall, late, owners, blackout | **`missing` 26, `stale` 1,** `missing_in_partition` 4, `lapsed` 5, `short_page` 207, `success` |
| 7367388 | empty, full, pause, squeeze, deaf, suspend, wave, exodus | `lapsed` 1, `short_page` 28, `success` |
| 7435898 | starve, dead, thin, move, rush, step, loss, all, with `--bits=4` | `lapsed` 2, `lot_of_liars` 14, `short_page` 98 |

| Complaint | What it is |
|---|---|
| `missing`, `stale` | **Wrong answers of one newcomer,** node 49, which joined while honest packets were 3 s late. At 728 s it said 404 of a key with 26 live owners. At 723 s it gave a version that had been replaced 102 s before. It also warned of a clock error of 9 minutes, so it was probably hearing liars. This was not cut down or repeated, and the eight histories at 25b87665 had neither complaint |
| `missing_in_partition` | All were saved beyond the partition, with no live version from before it. docs/limits.md has that case, but B27 does not allow it |
| `short_page` | 320 reached the deadline and have a cursor, which is known. 2 are one bulk lookup with 19 of 20 records at 9.5 s. 11 were not explained: those that were read are one page with 19 of 20 and a cursor after 3.6 s, during `thin` |
| `success` | 95 of 4,542 and 55 of 5,154 lookups on a healed network failed or took over 5 s, or 2.1 and 1.1%. The third seed had 0.6% |
| `lapsed` | All 8 had a lifetime of 30 s. That is open from before |
| `lot_of_liars` | Placed IDs fill the 8 closest receipts. Honest members held the 4 that were live at the end, and 10 had ended |

**The other 30 rules held,** among them `forged`, `invented`, `expired`, `rollback`, `revived`, `lost`, `forgot`, `behind`, `false_saved`, `bad_receipts`, `crashed`, `watch_ended` and `watch_behind`. `never_saved` had cases only in 7367388.

## The five commits

| Commit | Change to existing tests | On real processes |
|---|---|---|
| 17bf4685 | None | Its script passes, once. A member that was told of 2^30 caught up first |
| b2ede6b6 | Two calls of `Row.Sleep` gain a 0, which takes every lease. As strict | Its script passes. **It causes `late-clock-live-client`** |
| 357243c5 | None. It adds two expected failures | Both scripts pass. **It causes `backup-with-friend-denies`** |
| 7f95f4c7 | Five new cases, and one changed. The old case would now give "private" for a public row, a cost that the journal states. **That case is weaker,** on the safe side, and no test pins the cost. The rest is stricter | Its script passes |
| fc9769a5 | Stricter than 749149e8: at most 3 unsaved calls, whose keys are checked too. As strict as the original on loss, but **still weaker on saving,** where that allowed none. It passes | It changes only a test |

## Finds

Each has a script here. b2ede6b6 has since been undone.

- `backup-with-friend-denies`: a restored founder says 404 of saved records, where it timed out before 357243c5. docs/bugs.md admits it for a friend's live record, but a friend who merely joins leaves such records. The commit trades a time-out for a wrong answer. The time-out took only a plain restart at a new address, so the commit stays.
- `late-clock-live-client`: after a late clock is put right, a running client's library gave 404 for a minute, and a sixth of the sample still did after 3 minutes. Only the journal mentions that, and no test shows it.
- `doubting-founders-newcomer-denies`: a doubting founder's newcomer says 404 in its first second. It is older than 357243c5, and not listed.

## Leads

- Cut down the newcomer of seed 488106: join among liars while honest packets are 3 s late.
- Explain the short page of seed 7435898, at 333 s on node 29.
- By the code, joined tables now keep an earlier column of marks even if a later table names its own in a comment. This was not run.
