# What the earlier testers' scripts show on protocol 4

Testers have written 281 scripts that each showed a bug of 48d5d43a or an earlier commit, on real processes. They are not in the repository, and are named as `folder/name`.
All were run at 84112cb9, 22 at a time on a busy machine. That commit has the first fixes for them, and few of those that came from testing the fixes. 257 passed, 16 reported their bug and 8 failed in set-up.

Of the rows that have been fixed, 45 scripts were run again at 80dde9b9, which has all the fixes. 44 passed, and `programs/pause-during-first-announce` [showed its bug](bugs/leases/bt4-paused-during-first-announce.md).
All 126 cases of inputs that users of similar programs have reported passed there.

## Those that reported a bug

| Script | Row in [docs/bugs.md](../docs/bugs.md) |
|---|---|
| `keeping/expired-owners-cost-seniors`, `one-survivor-loses-seniors`, `shared-library-costs-seniors` | [Fixed since](bugs/pages/pg2-joins-cost-seniors.md), but for a part of library-seniors |
| `programs/added-while-node-restarts-is-lost` | name-missed-at-restart. The file is now found |
| `programs/rtorrent-seed-never-announces`, `returning-seeder-is-never-dialled` | The two rows of BT5 |
| `reaching/one-blocked-client-ends-membership` | one-blocked-client |
| `reaching/open-port-behind-changing-router`, `router-restart-ends-membership` | other-port |
| `reaching/neighbour-makes-home-unreachable` | neighbours-port |
| `tending/lan-light-client-times-out` | lan-light-client |
| `brink/own-urls-take-kilobytes` | own-urls |
| `recorded/held-list-out-of-order` | Among the lesser faults of large nodes |
| `faults/morning-doubts-absent-keys` | Among the time-outs after many members have come back. Its copy `absences/morning_hand_over` passed |
| `reaching/late-heartbeat-takes-back-a-move` | None. Its way of delaying datagrams overloads the witnesses, and [a copy that delays them on the line](test-changes/owners-and-addresses-since-protocol-4.md#the-script-for-the-late-heartbeat) passes |
| `calling/late-answer-exits-2` | None. Its proxy serves one connection, and the command now asks again when its only record has expired on the way. A copy whose proxy delays every connection passes. Nobody else has checked that copy |

## Those whose set-up failed

| Script | Why | Its copy |
|---|---|---|
| Four of `gateways/`, about VPNs | A machine with a tunnel now needs `confirm` first | [All pass](test-changes/owners-and-addresses-since-protocol-4.md#four-scripts-for-vpns) |
| `brink/full-holders-deny-saved` | Its records no longer fit, by a few bytes | With the longest URL that fits, it failed before the fix and passes now |
| `calling/pointer-goes-back` | The reader never sees the second value | `lookups/pointer_after_failed_once` passes |
| `history/withdrawal-leaves-no-mark` | The reader does not get the second version | `partitions/withdrawal_is_marked` passes |
| `records/small-side-stale` | The small side saves too few updates | `partitions/small_side_restarts` fails in set-up too, so **this story is unchecked** |
