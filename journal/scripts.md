# One harness for the scripts on real processes

## The problem

`journal/bugs/scripts` had 265 Python files, in folders that were named for the round of testing that wrote them. None but two ran from a checkout: they needed a harness that was kept outside the repository, in eight libraries that each started nodes in their own way.
`home.py` was there eight times. The checked history, which is the strictest test of the promises on real processes, was a chain of six programs. Each replaced functions and classes of the one before while it ran, so no file said what was checked.

All of them are in `journal/bugs/scripts` at 4460e890, and the three that came later at f0a8fc80.

## Options

| Option | Outcome |
|---|---|
| Bring in the eight libraries as they are, and keep every script | Not built. About 90 scripts test rules for VPNs that [have been replaced](machine-rule.md), and many are surveys that judge nothing |
| Rewrite the history in Go, on `lab/audit` or `lab/testbed` | Not built. The judge is worth more for sharing no code, and no reading of the format, with the node or the audit |
| **One typed harness, one history, and the scripts that a Go test cannot replace** | Chosen. [lab/scripts](../lab/scripts/README.md) has 26 scripts |

A script stayed if it needs a real kernel, disk or client, or some 200 processes, or if an open bug's row names it. So did those that replaced an older script whose set-up no longer works.
The rest were judged by subject, from their first lines and the names of the Go tests, and not by running them or by weakening the node. [The list of changes](test-changes/scripts-since-48d5d43a.md) says what stands for each group.

## Is it the same judge?

The judge was rewritten, so both judges were run on the same histories. They were compared on how many cases each rule had, on the time and node of each broken case, and on every wait.

| History | Cases | Outcome |
|---|---|---|
| One of the old program's, with a blackout, empty disks, kills and an exodus | 806,919 | The same |
| One of the new program's, with a partition and a power cut, in which all 39 rules have cases | 545,086 | The same |
| That one, altered in each of 30 ways as a broken node would | | The same each time, and each of the 39 rules complained more than before |

The last two rules had no such alteration before.

## Where they went

| Was | Is |
|---|---|
| `load.py`, `check.py`, `can-fail.py`, `load2.py`, `placed-load.py`, `load4.py`, `load5.py`, `check5.py`, `aimed.py`, `dark.py` | `make history` |
| `shards/history.py` | The same, with `--busy` |
| `stories.py emptied`, `split`, `slow`, `sharing`, `moving`, `shards` | `absences/empty_majority`, `partitions/liars_on_both_sides`, `lookups/slow_survivor`, `lookups/shared`, `lookups/changing_address`, `shards/marks_and_blocks` |
| `morning-doubts-absent-keys` | `absences/morning_hand_over` |
| `clubs.py`, `diary.py` | `clubs/folders`, `clubs/evenings` |
| `hot-key-fails-among-liars`, `caches-among-liars`, `cached-cursor-skips-owners`, `watch-misses-change-of-hot-key` | `caches/success_among_liars`, `updates_among_liars`, `cursor`, `watch` |
| `handshakes`, `unsettled-clients`, `unsettled-kubo` | `clients/unusual_settings`, `torrents_while_cut_off`, `kubo_while_cut_off` |
| `power-cuts-with-held`, `lists-after-lost-disk` | `disks/power_cuts`, `disks/lists_after_a_lost_disk` |
| `small-side-stale`, `withdrawal-leaves-no-mark` | `partitions/small_side_restarts`, `partitions/withdrawal_is_marked` |
| `ipv6-reader-gets-withdrawn`, `pointer-goes-back-only-receipts` | `lookups/only_ipv6`, `lookups/pointer_after_failed_once` |
| `vpn-founders-link-names-mapped-home`, `balanced-links-map-no-port` | `routers/port_mapping` |
| `follow.py`, `inputs/worst.py`, `shards/partition.py` | `blocking/follow`, `inputs/worst`, `shards/partition` |

## What running them showed

These are real runs on five cores that were overfull, with up to nine runs at once. Most were at 496592b1, and the later ones at f0a8fc80.

| Script | Outcome |
|---|---|
| `partitions/liars_on_both_sides` | **Wrong answers.** It cuts off 45%, 33%, 25% and 40% of 40 honest members in turn, beside 10 liars. At 496592b1 the large side denied 17 of 48 lookups of the small side's records in the second cut, and 23 of 60 in the fourth. After 3f41e0b5 the second held, and the fourth had 25 of 62. That fits [a bar that drifts down](after-a-fault.md#partitions-that-liars-bridge) after each outage, which is a guess |
| `absences/morning_hand_over` | The known bug: the hand-over took 62 s. At 496592b1 its set-up had failed, since 12 of 32 members did not save 2,500 keys within 400 s. That was not traced |
| `inputs/worst` | 20 of 1,404 inputs cost too much. All are lists for `find -`, whose [cost is known](bugs/commands/x-fuzzed-and-worst-inputs.md), and three of them ran into its 30 s |
| `caches/updates_among_liars` | In the last of its four minutes, 16 of 4,875 pages were short and had a cursor, and 232 calls failed. Several other runs were starting then. It was not repeated |
| `disks/power_cuts` | It first reported 5 to 23 lost versions, the same number at all nine members. The owner's receipts had keys that were withdrawn and offered again in one round, which [the script misjudged](test-changes/scripts-since-48d5d43a.md). Since it was mended it finds none, and with `--forget` it finds 2,936 |
| `clubs/folders` | Its old default could not pass, with the old harness either. The new one passes |
| `partitions/small_side_restarts` | Its set-up failed: 193 updates were findable in time, and it needs over 200. On quieter cores 209 were, and it passed |
| The other 19 | They passed. `clubs/evenings` ran whole only before it took over [the excuse for a moved folder](diary.md), and for three evenings since |

Six short histories of 20 to 60 nodes played each of the 32 faults at least once. Three passed. The others had:

- `missing_in_partition` 9, in `bridged`, with 6 of 18 honest members cut off beside 4 liars. **These are wrong answers.**
- `short_page` 5, from one call that reached its deadline.
- `overdue` 9, with `--busy`, in a partition.

The default history of 50 nodes and 16 faults has not been run whole since the rewrite.

## Linting

`make lint` runs Debian's flake8 and mypy, which takes 8 s with an empty cache. Their versions are those of the Debian release. black is left out, since its output changes between versions.
Scripts are only linted, and that missed a call of a method that the harness no longer has. It showed when the script ran.
