# What the earlier testers' scripts show with the roll call

Testers have written 281 scripts that each showed a bug of 48d5d43a or an earlier commit, on real processes. They are not in the repository, and are named as `folder/name`.
All were run at cda7f7a5, which has [the roll call](roll-call.md). Up to 42 ran at once on seven cores, which that overloaded for minutes. No script showed a new wrong answer or loss.

| What | At cda7f7a5 | At 84112cb9, on protocol 4 |
|---|---|---|
| Scripts that passed | 247 | 257 |
| Scripts that reported their bug | 13 | 16 |
| Scripts whose set-up failed | 21 | 8 |
| The 126 cases of inputs that users of similar programs have reported | 124 passed, and [two passed only alone](#the-cases) | All passed, at 80dde9b9 |
| `quorums/denials.py`, simulated, on the fresh seeds 961201 to 961203 | No false denial in 50,750 lookups | Not run |

The roll call was changed again before 287fc50f. There 69 of the core's shorter scripts were run again and passed, and `quorums/denials.py` counted no false denial on the seeds 961204 to 961206.

Eight scripts that failed on protocol 4 now pass:

- `programs/added-while-node-restarts-is-lost`, `rtorrent-seed-never-announces` and `pause-during-first-announce`
- `reaching/one-blocked-client-ends-membership`, `open-port-behind-changing-router`, `router-restart-ends-membership` and `neighbour-makes-home-unreachable`
- `tending/lan-light-client-times-out`

## Those that the roll call stops

These 11 demand what the roll call refuses by design. That is "saved" from at most three fifths of the members, or a settled record from at most a third. The first four report their bug, and the rest fail in set-up.

Each has a copy that passed. The last was run twice, and once missed its bound for the hand-over. **The copies demand less availability than the originals,** and keep their checks for denied, lost and old records. Nobody else has checked them.

| Script | Members who answer | What its copy changes |
|---|---|---|
| `records/fast-clock-erases` | 1 of 12, and three newcomers | An unconfirmed record counts as found |
| `operator/wrong-clock-erases-store` | 1 of 8, and a newcomer | The same |
| `strain/known-capped-survivors-jam` | 12 of 60 | The same. Its records last two minutes, so they must still be renewed |
| `network/shrunk-network-is-attacked` | 20 of 130 | The founder runs `forget` for the 110. Three minutes later all 60 lookups settled, and all 3 publishes were saved |
| `holding/disk-away-erases-records` | 1 of 8 | An unconfirmed record counts as found |
| `history/known-13-unsaved-version-hides-saved` | 1 of 16 | The same |
| `checked/watch-never-recovers` | At most 16 of 64 | The watch may show the second provider as unconfirmed during the cut. Afterwards it must show both as settled |
| `history/known-10-repaired-owners-unfair` | 9 of 22 | The later providers need only be findable |
| `running/old-backup-stays-hidden` | 10 of 19 | The restored owner's record need only be findable. The earlier reader must get it settled |
| `round6/known-morning-denies-evening` | 9 of 20 | The evening has 13 members and the morning 7. An unconfirmed record counts as found |
| `faults/morning-doubts-absent-keys` | 12 of 32 | Its copy `absences/morning_hand_over` stopped too, and [now takes findable updates](test-changes/morning-hand-over.md) |

## Those that passed when run again

These are unchanged scripts. The first runs were all made while the cores were overloaded.

| Script | The first run | Later runs |
|---|---|---|
| `faults/known-crowd-will-not-sign` | One of 8 publishes took 11 s, against a bound of 10 | Passed |
| `history/wave-hides-records` | 160 nodes did not serve within 240 s | The same on overloaded cores. It then passed twice, once with all serving after a minute |
| `keeping/hot-key-crashes-readers` | 200 nodes did not serve within 240 s | Passed |
| `keeping/online-lookup-crashes-node` | It ran out of time | Passed |
| `liars/busy-hides-survivor` | No key lay where the script needs one | Passed |
| `checked/whole-page-without-holders` | Too few members lacked the key | The same once more, and then it passed twice |
| `keeping/hybrid-reads-one-owner-at-a-time` | A walk returned all 99 providers, and then ended in a time-out as `earlier_gap` | Passed 8 times |

The last is a lead. By the code, a page in the middle of a walk that skips or fails its roll call marks the cursor as having a gap, and the walk then cannot end cleanly. That this happened here was not confirmed.

## Those that report a bug, as before

| Script | Row in [docs/bugs.md](../docs/bugs.md) |
|---|---|
| `keeping/expired-owners-cost-seniors`, `one-survivor-loses-seniors`, `shared-library-costs-seniors` | expired-seniors, lone-order, library-seniors |
| `programs/returning-seeder-is-never-dialled` | BT5-returning-seeder |
| `brink/own-urls-take-kilobytes` | own-urls |
| `recorded/held-list-out-of-order` | Among the lesser faults of large nodes |
| `reaching/late-heartbeat-takes-back-a-move` | None. Its way of delaying datagrams overloads the witnesses. [A copy that delays them on the line](test-changes/owners-and-addresses-since-protocol-4.md#the-script-for-the-late-heartbeat) passed on protocol 4, and was not run again |
| `calling/late-answer-exits-2` | None. Its proxy serves one connection, and the command now asks again when its only record has expired on the way. A copy whose proxy delays every connection passes. Nobody else has checked that copy |

## Those whose set-up fails, as before

| Script | Why | Its copy, at cda7f7a5 |
|---|---|---|
| Four of `gateways/`, about VPNs | A machine with a tunnel now needs `confirm` first | [All pass](test-changes/owners-and-addresses-since-protocol-4.md#four-scripts-for-vpns) |
| `brink/full-holders-deny-saved` | Its records no longer fit, by a few bytes | It passes with the longest URL that fits |
| `calling/pointer-goes-back` | The reader never sees the second value | `lookups/pointer_after_failed_once` passes |
| `history/withdrawal-leaves-no-mark` | The withdrawal is not saved, with 9 of 22 cut off | `partitions/withdrawal_is_marked` passes |
| `records/small-side-stale` | The small side saves too few updates | `partitions/small_side_restarts` passed once, with 217 findable updates where it needs over 200. On overloaded cores it had 99, and failed in set-up |

## The cases

`store-link-target-away` and `url-non-joiner` could not save a record when all the cases of their file were run together. Each passes alone.
The cases before them each add a member to the same ten and stop it for good, so this is probably the open bug dead-identities.

Since that run, the cure for one-blocked-client has been [undone](bugs/addresses/ad5-open-port-called-closed.md), so `reaching/one-blocked-client-ends-membership` will report its bug again.
