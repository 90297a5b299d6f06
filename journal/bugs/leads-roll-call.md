# Leads about the roll call

A model tested [the roll call](../roll-call.md) on real processes, on three cores that were often full. The code changed meanwhile, so each run names its commit. A lead is not a known bug.
Its finds are [members on both sides](lookups/x-both-sides.md), which is open, and [renewals](publishing/x-renewal-on-a-small-side.md), [watches](watches/x-watch-on-a-small-side.md) and [newcomers](lookups/x-newcomers-on-a-small-side.md) on a small side.

## Long partitions

The script is `partitions/long_partition`. A fifth of the members are liars who answer on both sides, and who withhold, replay and bluff. Each side has single records, libraries, a hot key, a gateway and light clients.
There was no churn, loss or blocked pair. The lookups go on for two to four minutes after the healing.

| Commit | Members | Honest ones cut off | Minutes | Lookups | Wrong answers |
|---|---|---|---|---|---|
| e15cd0a3 | 40 | 13 of 32 | 50 | 19,116 | **935.** 851 denied records that the small side was renewing, and 84 were other denials or wrongly whole pages at light clients |
| 7ec40c21, with the watches' fix | 40 | 13 of 32 | 30 | 11,616 | None |
| 2486be6d | 200 | 65 of 160 | 7 | 17,264 | None |

No run called a new record saved on the small side, or had a wrong answer after the healing. The first run took every renewed record for saved, and did not ask its owner. The other two excuse a denial if the owner no longer calls the renewal saved.
The hot key of the last run was read 80 times a second, in bursts. I did not confirm that caches served it. **No run of 50 minutes has been made since the fixes,** and 30 minutes are too few for every member to lapse.

## Two checked histories

Both ran on 62932bd1 with an early form of the fixes to watches and renewals. They had 20% liars, 5% blocked pairs, 1% loss and steady churn.
Neither had a denial, a false "saved", a forged or expired record, a rollback, a stale answer on a healed network or a crash.

| Seed | Options | Lookups | Healed ones of saved keys that failed or were late | Broken rules |
|---|---|---|---|---|
| 5510291 | `--nodes=28 --rate=8 --writes=1.2 --watches=24 --keys=100 --libraries=300,100 --lights=0.3 --bulks=0.1 --doors=13 --calm=80 --churn=14 --faults=bridged,old,cut,empty,swap,pause,sole,kill,late,shift` | 24,265 | 53 of 1,540 | `success`, `absent_answered` (31 of 184), `gateway_success`, `overdue` 4, `short_page` 9, `watch_behind` 14 |
| 5510377 | `--nodes=14 --newcomers=1 --rate=6 --writes=1 --watches=16 --keys=60 --libraries=150 --lights=0.3 --bulks=0.1 --doors=12 --churn=24 --calm=80 --faults=shift,swap,bridged,all,blackout,suspend,owners,deaf,move,step` | 17,310 | 2 of 1,058 | `overdue` 3, all at a gateway in a partition |

The first shared its last minutes with two networks of 200, so its times say little. Its failures on the healed network were mostly `holders_catching_up` and `network_split`, and were not traced.

## Seen, and not cut down

- **A glance can call a page whole minutes into a partition.** On 7ec40c21, with 74 of 160 cut off beside 40 liars, 3 of 222 first lookups of idle readers lacked a saved owner and had no cursor. One was after six minutes.
  One such run on 2486be6d had none. But the partition among 200 above gave two whole pages on its small side after over five minutes, which lacked nobody by luck. A call for `ToSettle` then still cleared a peer's suspicion, which may explain it.
- A club of 12 that ten guests had joined and left saved nothing and settled no absent key for the 46 minutes of the run, on e15cd0a3. By the code that lasts for the longest lifetime.
- In the two histories, 24 answers during partitions called a running owner offline.

## Read from the code, and not run

- A library's renewals go by the polls alone, so they should be called saved for the first minute or two of a partition that liars bridge.
- A large side that has lowered its roll has more than a fifth of liars on it. A second partition of that side should then let both halves pass.
- The wait that lowers the roll assumes that the missing have saved nothing since they were missed. A partition that outlasts the longest lifetime should so end in denials.
- A node with many watches looks again at one every 30 to 100 s, so most of them should go on showing a whole page through a partition.

## Tried, with no wrong answer

- Three of 32 members were cut off beside 8 liars. A newcomer there saved nothing, at first or after 37 minutes.
- On a healed network of 200, all 7,200 pages of two keys that were read 80 times a second were whole.

## Not tried

Several zones, shards, crowds, IPv6, full stores and `forget` were not run.
