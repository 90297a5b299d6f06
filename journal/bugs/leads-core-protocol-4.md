# Leads about the core on protocol 4

A model tested lookups, pages, watches, publishes and small communities at 46615e54, on real processes on three cores. A lead is not a known bug.
Its finds are [newcomers who forget their doubt](holders/x-newcomers-forget-their-doubt.md), [outvoted-warning](holders/x-outvoted-warning.md), [joined-side](lookups/x-joined-side.md) and [turned-client](holders/x-turned-client.md).

## Two checked histories

Both had 20% liars, 5% blocked pairs, 1% loss and steady churn. Other runs shared the cores, and filled them for some minutes of each, so the times say little.
Neither had a forged or expired record, a rollback, a stale answer on a healed network, a bad receipt or a crash.

| Seed | Options | Healed lookups of saved keys that failed or were late | Broken rules |
|---|---|---|---|
| 8810417 | `--nodes=26 --rate=10 --writes=1.5 --watches=24 --keys=100 --libraries=400,100 --lights=0.3 --bulks=0.1 --doors=13 --calm=80 --faults=old,cut,empty,pause,owners,bridged,sole,kill,power,late,all,move` | 3 of 2,514 | `absent_answered`, `gateway_success`, `overdue` 7, `short_page` 5, `watch_behind` 1 |
| 8810533 | `--nodes=12 --newcomers=1 --rate=6 --writes=1 --watches=16 --keys=60 --libraries=200 --lights=0.3 --bulks=0.1 --doors=12 --churn=16 --calm=80 --faults=swap,shift,stall,blackout,suspend,full,deaf,step,dead,exodus` | 26 of 817 | `missing` 56, `success`, `publishes_saved` |

| Complaint | What it is |
|---|---|
| `missing` | **Saved records were not found, or were left off pages without a cursor.** All 56 are in the minute of `shift` in which six of twelve nodes are on, one of them slow, beside three liars. That looks like the limit for holders who are off for under 12 minutes, or like late-holder. It was not traced |
| `absent_answered`, `gateway_success` | 18 of 311 lookups of absent keys failed, and 12 of 642 through gateways. Most failures on the healed network were `holders_catching_up`, which is known |
| `overdue` | All 7 were at one public gateway during outages, and took 11 to 14 s. Probably a visitor's wait for its turn, of up to 5 s, comes on top of the lookup's 10 |
| `short_page` | Those that were read are one call with `--via`, which had 19 of 20 records as `late` ended |
| `watch_behind` | A watch still showed a failure 85 s after an outage, which is known |
| `success`, `publishes_saved` | Those that were read are one node's, whose disk stayed full after `full`. It had lost power within a second of the harness's removing the ballast, which was not synced. That is mended, and the history was not run again |

## Seen, and not cut down

- An owner whose clock was stepped back by three days, on a full disk, had a record that lived three days longer than it had asked for (8810533, `prolonged_after_a_restart?`).
- A watch of a pointer or key with a short lifetime showed `just_expired` for about a minute after the record had run out, in three cases. A plain lookup may have settled sooner.
- One lookup among 19 members had a cursor and `holders_silent` over a minute after all were back.
- `online` was null for a running owner on a healed network in 9 lookups, 7 of them where clocks were up to 400 s apart.
- With exactly 8 members and 10% of the pairs blocked, an owner that cannot reach one of them saves nothing, though the others could pass its record on.

## Read from the code, and not run

- A census leaves out members that have only the other IP version, and still counts as being of everyone. So a far side of 8 with some such members should be denied, as in joined-side.
- A member that has lapsed and comes on at the far side should do as well as joined-side's newcomer.
- `Repairer.Heard` counts a peer on the same LAN. A founder whose line is down all night, beside a second node at home, should so come back as if from a short absence, and deny what 8 others have saved.
- `absence.awake` holds for a former member that has run on as a client. When its port opens again, its old records should count as settled although 8 members are missing.
- `walk.takeRenewals` ignores that a page is unsure, so an owner whose record lapsed during the call could be passed over in an outage.
- When an unconfirmed record expires, nothing tells its watch to look again.
- A hybrid torrent's PUT reports the first key's error. If that is `findable` and the second key has failed, the caller is told that readers get it.

## Tried, with no wrong answer

- 17 communities of 1 to 18 members and up to 3 clients went through 170 rounds of random faults, with 8,400 writes and 63,000 lookups. Four had two libraries of 300 to 1,200 keys.
  The faults were kills, pauses, sleep, partitions, one-way cuts, loss, closed and opened ports, new addresses, restores, lost disks, joins, departures with `forget`, and nights of up to 50 hours. There were no liars.
  Each lookup was checked for rollbacks and denials. A minute after each round, all readers and watches were compared with a model.
- 796 walks of two keys and their hybrid, with 48 owners, had every stable provider once. Limits were from 1 to 1,000, two readers had blocked 22 owners, others expired or withdrew all the time, and holders were killed, paused and cut off.
- A far side whose 8 members share one subnet is not denied.

## Not tried

Caches, shards, several zones, crowds, full stores and IPv6 were not run. Light clients were checked only in the two histories and in a few of the communities, and never after a night.

## After the fixes to pages, watches and full holders

Another model read the fixes of CR1, LM2, LM3, LM4, PG1, the newcomers' doubt and the dense replica sets, and ran real processes on three shared cores.
Its finds are [tokens that later pages use up](watches/x-later-pages-use-up-tokens.md) and [a long record beside a short one](holders/x-relay-drops-long-beside-short.md).

Tried, with no wrong answer:

- One node of 12 had 200 watches of five keys with mixed parameters, and 3,650 more that hung up within 0.3 s. It and a public gateway got 8,800 lookups, most with altered or made-up cursors, also of hybrid torrents.
  Owners updated, withdrew and expired, through kills, pauses and partitions. No node died, and no page had another key's record, an owner twice or more than its limit. All watches were right 10 s after the last write.
  The key with over 20 owners was checked only for the number and versions of its records.
- All 14 members had declined thousands of records, with a round trip of 100 ms. Three then left, and the reader was blocked from one. All 300 lookups of saved keys were whole, and the slowest took 1.4 s. With room it took 0.5 s.
- A reader looked up 12,000 updated keys, twice, while three of 12 members were slow. All 408 of its other lookups, with and without `online`, had an owner that was updating twice a second.
- The founder and two warned newcomers were killed three times, with the newcomers back 0 or 8 s earlier. None denied or settled anything, and all 11 members were right 40 s after the others came back.

Read from the code, and not run:

- A holder keeps one bound for all of a token's later pages. A search of over 160 owners, or one that ends early, leaves gaps below that bound, so changes there should still use up a watch's tokens.
- The first page of any caller's lookup puts a watch's pending hints to the test. A caller that does not ask who is online can so use up a hint about a later page, and the one that does then waits for a probe.
- A later page that is cancelled can leave a watch holding back its hints for 10 s.
- A watch that reads 13 pages looks again whenever a record on any of them expires. That should cost over 1 kB a second for a key with a few hundred absent providers.
- `walk.takeRenewals` also drops the gap that a hidden owner leaves, so LM3's answer should still be possible for an owner that is hidden twice in one call.
- A watch's lookup now runs on a goroutine of its own, so a panic there ends the node even outside the core's lock. No input was found that causes one.

Dense replica sets, caches and liars were not run.
