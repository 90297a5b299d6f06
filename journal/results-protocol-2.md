# All the results of protocol 2

This was docs/results.md at commit 29c9538. It has every pass over the second core, the failed runs among them.

Lanternway answers "who has this file?" without a server, among peers that lie, vanish or are fake. This page says how well it does, and where it fails.

A *Sybil* is one of many fake peers that one attacker runs. Unless it says otherwise, a fifth of all peers are Sybils, 5% of pairs cannot reach each other, and 30% of peers leave each hour.
A *scenario* is a file in [scenarios/](../scenarios) that describes such a network, with bounds that a run should meet. A run also fails if it breaks a [promise](../docs/promises.md):
`stale` is an outdated record, `lost` a saved record that cannot be found for a minute, `false_saved` a record called saved by the wrong peers, and `unfair` an owner who is shown too seldom.
The *p50* is the median wait, and the *p99* that of the slowest 1%. [The journal](results-first-core.md) has the figures of the first design, which this one replaced.

## Where a promise is still broken

[The bugs of that commit](bugs/at-29c9538.md) are listed with their tests.

## Since the latest fixes

The fixes after 3bba735 changed most parts of the core. This section has all that has been run since. **The later sections are from before them.**

### What they cost

`make bench`, alternately and three times each, on 32 quiet cores. The figures are real, and are medians with their ranges.

| | 3bba735 | 404c57e |
|---|---|---|
| Lookups per CPU-second | 333 (302 to 355) | 297 (287 to 321) |
| Lookup p99, ms | 5.7 (5.2 to 6.0) | 5.9 (5.5 to 6.6) |
| Publishes per CPU-second, in the second batch | 65 (64 to 69) | 56 (56 to 62) |
| Strangers that one node answers in a second | 15,703 (13,834 to 16,247) | 8,484 (8,361 to 8,497) |
| MiB for a node with 1,780 records | 8.9 | 9.0 |

Strangers now get [half a core](bugs/overload/n7-floods-and-victims.md) in all. The benchmark had to be given a pause after "busy" for that, so its two rates are not of quite the same load.

| Simulated, on the scenario's own seed | Before | After |
|---|---|---|
| `promise-50k` (6b8e79b, 24716e5) | 100%, p50 434 ms, p99 872 ms, 90.4 packets | 100%, p50 433 ms, p99 853 ms, 90.3 packets, against a bound of 90. Upkeep is 1,377 B/s |
| `mass-failure`, upkeep | about 1,250 B/s | about 2,250 B/s, and all records are found |
| `old-providers`, repair | 849 B/s | 1,668 B/s, with 97.4% success |

**The first fixes made more lookups time out after faults,** mostly because a member that was unsure of one key said so of all. A tester recorded about 11,000 lookups and 5,000 writes in each of these real runs, and checked
them against the promises. Each had 40 to 85 nodes at the default cap, 5% of pairs blocked, 1% loss, churn and restores, and no Sybils. Each was made once, on a busy machine.

| Faults | Lookups that failed, 3bba735 | a4a50b8 | Violations, 3bba735 | a4a50b8 |
|---|---|---|---|---|
| Owners and a home killed, a partition, a pause | 2.3% | 3.9% | none | none |
| All killed, old and empty disks, new ports, skewed clocks | 0.6% | **16.0%** | a revived offer, 1 stale | none |
| Half leave for good, owners restored twice | 1.0% | 3.7% | 1 served before catching up | none |

[Since that was mended](bugs/holders/x-one-doubt-for-all-keys.md), the second plan fails 0.6% of its lookups again. In that run the first pages of one key lacked some seniors for two minutes. The other two plans were not run again.

After each start a node offers every key to its holders again, and lists it as unsaved until they confirm it. That takes about an hour for 10,000 keys at the default cap.
Each bug's page in the journal has its own cost.

A second `make bench` at 9a6a063, beside 3bba735, gave 294 lookups per CPU-second (251 to 298) against 303 (255 to 366), 57 publishes (57 to 60) against 65 (63 to 67), and 8,462 strangers against 14,044.

### What the latest runs have shown

| Run | Result |
|---|---|
| `make bench` (eef39f7 against 3bba735, alternately, three times each) | 287 lookups per CPU-second (284 to 302) against 335 (275 to 348). 58 publishes (53 to 58) against 66 (58 to 67). 8,504 strangers a second against 14,912. 50 nodes serve after 1.1 s against 0.5 |
| The checked record again, in nine shorter runs (08f1845, 8a9096d) | No broken promise in 70,885 lookups, 18,286 publishes and 830 kills. Five stale answers and one missing provider came during partitions |
| Seven checked records of 12 to 225 real nodes under faults, without Sybils (789c1c0) | No forged, expired or rolled-back record and no false "saved" in 205,000 pages, 25,000 publishes and 1,285 kills. No provider was missing or stale on a healed network. **One run failed:** under overload at the least cap, one of 158 lookups of a peer gave its old port, which was not traced |
| The 121 scripts of the first search (a84f107) | None shows its bug. Their controls were not run |
| Four checked records of 14 to 69 real nodes under faults (3a74661) | No forged, expired, rolled-back or lost record and no false "saved" in 46,932 reads and 9,235 writes, and none stale on a healed network. Outside outages 2.3% of pages failed or took over 5 s, nearly all [after members had moved](bugs/holders/x-movers-taken-for-late-holders.md), which has since been fixed |
| Seven such records of 13 to 230 nodes (4a70488) | No wrong answer in 178,000 reads. Under overload a renewed record of 30 s lapsed |
| `make bench` (3a74661 against 3bba735, alternately, three times each) | 292 lookups per CPU-second against 301, which is inside the noise. 57 publishes against 60. 8,446 strangers a second against 15,420 |
| `promise-1k`, real, on 10 cores of a busy machine (416e807) | No violation, 100% success, p99 1,356 ms. It misses its p50, with 1,003 ms against 650 |
| `bad-night`, likewise | Passes, with 97.5% success overall and 100% in calm times |
| `hot-flux`, simulated at full size, seed 102 (ed96d02, then [with its fixes](bugs/pages/x-liars-win-a-swamped-election.md)) | No violation. Success rose from 98.93% to 99.68%. **Its p99 is 6.7 s,** and it misses its bounds for that, success and the busiest peer |

These scenarios were simulated at full size, once each, on their own seeds unless one is named.

| Scenario | Commit | Success, % | p99, ms | Violations, and bounds missed |
|---|---|---|---|---|
| `promise-50k` | a84f107 | 99.999 | 855 | 90.8 packets, against 90 |
| `worst-sybils`, mixed | a84f107 | 99.985 | 1,647 | none |
| `hot-flux` | 789c1c0 | 99.994 | 2,396 | none |
| `hot-flux`, seed 101 | a84f107 | 99.898 | 2,227 | success, against 99.9 |
| `buried`, its target | a84f107 | 100 | 2,093 | p99, against 2,000 |
| `replayers` | 789c1c0 | 99.996 | 418 | none |
| `online-day` | 789c1c0 | | 1,900 | none |
| `brownout`, once recovered; its own seed, 101 and 102 | a84f107 | 99.74 to 99.80 | 2,313 to 2,481 | none |
| `last-signer` | a84f107 | | | none, but 1 false not-found |
| `mass-failure` | a84f107 | 99.989 | 3,548 | upkeep 2,549 B/s, repair 894 B/s, busiest peer 1,419 |
| `long-partition` | a84f107 | 99.047 | 3,858 | success, p99. 165 false not-found |
| `old-providers` | a84f107 | 97.368 | | success, and **1 `unfair`**: attackers had 1,380 places on one key's first pages where an equal chance gives 1,127. It was not traced. Seeds 101 and 102 have none, nor have those three at ed96d02 |
| `scattered` | a84f107 | 100 | 3,900 | none. Its p99 was 2,430 ms in the third pass |
| `eclipse-1k` | a84f107 | 100 | 642 | upkeep 2,377 B/s |
| `promise-1k`, `bad-night`, `short-lives`, `thin-uplinks`, `spam` | a84f107 | | | none |

**Not run since the third pass:** the other scenarios and seeds, `doubling`, fresh soak seeds, the kept ones of over 50 peers, `make mutants`, `make audit`, `make surge`, and the scripts' controls.

### What the third pass has shown

Each scenario was simulated once. A size in italics is cut down, with `scale`, or for `big-key` with `network.nodes`.
A is 429abb0 with the change of e3157b9, and B has that of 51d1ac1 too.

| Scenario | Peers | Seed | Commit | Success, % | p99, ms | Violations, and bounds missed |
|---|---|---|---|---|---|---|
| `hot-flux` | 20,000 | 62 | 8f6b9cd | 99.387 | **8,753** | **1 `stale`**; success, p99, busiest peer. [Both](bugs/pages/x-sybils-from-far-around-a-group.md) [causes](bugs/overload/x-newcomers-swamp-hot-holders.md) were then fixed |
| `hot-flux` | 20,000 | 62 | A | 99.957 | 2,342 | none |
| `hot-flux` | 20,000 | 102 | B | **98.722** | **never** | success, p99, busiest peer 1,251. 637 pages were incomplete and 51 timed out. [Two causes](bugs/pages/x-cached-pages-lack-spares.md) were then fixed, and 113 such pages are left |
| `replayers` | 30,000 | 31 | 8f6b9cd | 99.998 | 418 | none |
| `online-day` | 1,000 | 20 | 8f6b9cd | 99.990 | 1,900 | none |
| `brownout`, once recovered | 2,000 | 34 | 8f6b9cd | 99.851 | 2,128 | none. Nor on seeds 101 and 102, at e5f1662 |
| `last-signer`, its targets | 10,000 | 15 | 8f6b9cd | 99.982 | 3,259 | none, but [6 false not-found](bugs/lookups/x-hollow-home-not-found.md) in all |
| `mass-failure` | 1,000 | 32 | 8f6b9cd | 100 | 2,380 | upkeep 2,436 B/s, repair 937 B/s, busiest peer 1,879 |
| `promise-50k` | 50,000 | 12 | 8f6b9cd | 99.999 | 854 | 90.8 packets, against 90 |
| `worst-sybils`, mixed | 50,000 | 32 | 672dd40 | 99.961 | 1,651 | none |
| `decoy`, `freeze` | *16,000* | 32 | 710b683 | 99.974, 99.989 | 1,488, 1,637 | none |
| `replay`, `bluff`, `forge`, `stall`, `misroute`, `withhold`, each alone | *4,000* | 32 | e5f1662 | 100 | 740 to 1,489 | none |
| `eclipse-region`, its target | *4,000* | 18 | e5f1662 | 100 | 972 | none |
| `eclipse-tight` and `eclipse-adaptive`, their targets | *3,000* | 17, 19 | e5f1662 | 100 | 960, 1,006 | none |
| `eclipse-1k`, its target | 1,250 | 17 | e5f1662 | 100 | 965 | upkeep 2,268 B/s |
| `hot-key`, its target | *3,000* | 20 | e5f1662 | 100 | 1,352 | none |
| `big-key`, its target | *5,000* | 61 | e5f1662 | 100 | 980 | none |
| `buried`, its target | 10,000 | 33 | e5f1662 | 100 | 2,755 | p99, busiest peer 1,011 |
| `starved`, its target | 20,000 | 63 | e5f1662 | 99.997 | 2,590 | p99 |
| `spam`, its target | 5,000 | 21 | e5f1662 | 100 | 917 | none |
| `thin-uplinks` | 1,000 | 36 | e5f1662 | 99.734 | **7,637** | none of its own, but [the brief's 5 s](bugs/overload/x-first-lookup-overflows-thin-uplink.md) |
| `old-providers` | 400 | 41 | 6d45a2c | **97.350** | never | success, [as before](bugs/pages/k10-seniors-lost.md), at seven times the churn |
| `long-partition` | 300 | 31 | e5f1662 | 99.169 | 3,394 | success, p99. 142 false not-found, all while it was cut in two |
| `bad-night` | 600 | 16 | 672dd40 | 99.947 | 2,630 | none |
| `promise-1k`, `scattered` | 1,000 | 11, 5 | B | 100 | 623, 2,430 | none |
| `short-lives` | 3,000 | 23 | B | 99.990 | 385 | none |
| `homes` | *2,000* | 13 | e5f1662 | 100 | 705 | none |
| `long-day` | *300* | 14 | e5f1662 | 100 | 658 | repair 318 B/s |

Under `decoy` and in `buried` the traffic of publishes came to over 2,000 packets for each, which was not traced. `make mutants` caught all 22 (8447d6b, seed 1).

**Not run:** `doubling`, `world` and `gauntlet`; the full sizes of those in italics; and seeds 101 and 102 but as above, so neither for `replayers` and `online-day`.
`eclipse-region` with 12,500 peers was broken off, since 6 GiB were too few for it.

### What the second pass has shown

Each was run once, and none but the second audit after 9a6a063.

| Run | Result |
|---|---|
| The 121 scripts of the first search (0c4b96a) | None shows its bug |
| `make audit SEED=61` (9a6a063) | **Does not pass.** `founding` does. `storms` misses its rate of publishes, and `caches` that of woken nodes. `rush` has **1 `lost`, and 3 writes without an answer in 70 s**, none traced, and misses four rates |
| `make audit SEED=61`, `PLAY=rush` (9456d22) and `PLAY=caches` (ef7931d) | **Neither passes.** No wrong answer, and no late call but four at nodes that were held to one core. `rush` has [1 `lost` in its overload](bugs/overload/r13-overload-on-real-nodes.md#the-audit-since), and both miss the rates for newcomers and woken nodes at least |
| Five checked records of real runs under faults (0c4b96a, 9a6a063) | No stale, lost or false answer in 38,566 lookups, of which 0.04 to 3% failed. [Some first pages lacked an oldest provider](bugs/pages/x-empty-disks-lose-seniors.md) |
| `doubling` at full size, five seeds (6dda551, 8ec6621) | No violation. Each misses two to four of its seven bounds |
| The kept soak seeds of up to 50 peers | Pass with no excuse. Some fail on other dice |
| 154 fresh soak seeds of the old kind, and 126 with the new faults | **2 and 14 fail**, with `lost` records or storms |
| `make mutants` (eed3192) | 17 of 21 caught. The rest were caught later, [two after being made easier](test-changes/up-to-29c9538.md) |

`hot-flux`, `replayers`, `online-day` and `promise-50k` were not run at full size on these fixes.

### What the first pass had shown

The simulated scenarios were run on commits between 3bba735 and 24716e5, each once, while the fixes were being written.

| Run | Result |
|---|---|
| The 121 scripts of the first search, on real processes (24716e5) | None shows its bug. Nor does any of the 120 that were run again at 807733c |
| `make audit SEED=61` (dc07ef9) | **[Does not pass](bugs/overload/r13-overload-on-real-nodes.md),** and two plays that passed at 3bba735 no longer do |
| `hot-flux` 62 | Meets its bounds. **3 `stale`**, by newcomers; it had 66 |
| `replayers` 101 | **4 `stale`**; it had 9 to 19 |
| `online-day` 102 | **41 `stale` and 9 `false_saved`**, as before. One newcomer has no honest path for 13 hours |
| `online-day` 101, its first 8 hours | 2 pages lack an owner, where 453 did. **2 `stale`** |
| `brownout`, own seed and 101, and `last-signer` | Pass |
| `doubling`, cut down to 1,200 peers, six seeds | No `false_saved` |
| `worst-sybils` mixed, `decoy`, `freeze` and `eclipse-region`, [cut down](bugs/overload/r14-unfinished-runs.md) | Every lookup is right |
| The kept soak seeds of up to 50 peers | Pass, where stale answers to a newcomer that never had an honest path are [still excused](test-changes/up-to-29c9538.md) |

**Not run since:** every other scenario and seed, `doubling` and `worst-sybils` at full size, 3,000 fresh soak seeds and the large kept ones, all of `make mutants`, `make surge`, and `promise-1k` and `bad-night` on real processes.

## Simulated

    lanternway-lab sim scenarios/NAME.toml --out DIR [--seed 101]

The seeds are the scenario's own, 101 and 102, as far as they were run. A name after `worst-sybils-` is a [behaviour](../docs/attackers.md) that all Sybils use, set with `--set 'attack.0.behave=["forge"]'`.
The reports are in [runs/sim/](../docs/runs/sim). The simulator [gives the peers some things for free](../docs/lab.md), such as all computing.

| Scenario | Commit | Seeds | Worst success | p50 ms | p99 ms | Packets a lookup | Violations on all seeds, and bounds missed |
|---|---|---|---|---|---|---|---|
| bad-night | 558f06c | 3 | 99.944% of 34,157 | 358, 358, 360 | 1,400, 1,459, 1,375 | 60, 60, 61 | none |
| big-key, its target | 558f06c | 3 | 100% of 3,658 | 483, 483, 497 | 1,014, 1,041, 940 | 89, 90, 92 | none |
| brownout | 558f06c | 3 | 66.999% of 95,254 | 1,085, 1,100, 1,110 | never, never, never | 35, 36, 36 | **4 `stale`** |
| buried, its target | 6b8e79b | 3 | 99.992% of 54,140 | 799, 947, 976 | 1,862, 2,610, 2,673 | 162, 184, 195 | `targets.p99_ms` 2610 and 2673, against 2000; `busiest_node_packets_s` 1068, against 1000 |
| doubling | 558f06c | 3 | 100% of 68,562 | 355, 355, 355 | 1,273, 1,200, 1,260 | 60, 60, 60 | **2 `false_saved`**; `busiest_node_packets_s` 545.6 and 524.7, against 500; `upkeep_bytes_per_node_s` 3898 and 3923 and 3875, against 3000 |
| eclipse-adaptive, its target | 558f06c | 2 | 99.983% of 5,963 | 909, 784 | 1,473, 1,214 | 733, 627 | `busiest_node_packets_s` 2073, against 2000 |
| eclipse-tight, its target | 558f06c | 3 | 100% of 6,009 | 860, 837, 836 | 1,362, 1,359, 1,346 | 445, 430, 397 | none |
| homes | 558f06c | 3 | 99.999% of 113,712 | 480, 481, 481 | 879, 889, 879 | 78, 79, 79 | `newcomers.p99_ms` 2022 and 2378, against 2000; `table_unusable_share` 0.08764 and 0.09198 and 0.09159, against 0.08 |
| hot-flux | 6b8e79b | 3 | 98.312% of 53,854 | 973, 829, 863 | 5,626, 1,878, never | 207, 151, 172 | **80 `stale`**; `busiest_node_packets_s` 1114 and 1395, against 1000; `lookups.p99_ms` 5626 and never, against 2500; `lookups.success` 0.9962 and 0.9988 and 0.9831, against 0.999 |
| hot-key, its target | 6b8e79b | 3 | 99.999% of 294,150 | 688, 686, 689 | 1,368, 1,367, 1,375 | 132, 133, 133 | none |
| last-signer, its target | 558f06c | 3 | 99.964% of 11,155 | 831, 829, 834 | 2,404, 2,357, 2,506 | 184, 177, 193 | none |
| long-day | 558f06c | 3 | 100% of 101,842 | 349, 350, 348 | 656, 660, 656 | 50, 50, 50 | `table_unusable_share` 0.1034 and 0.1091 and 0.1061, against 0.08 |
| long-partition | 558f06c | 3 | 99.064% of 19,571 | 358, 352, 355 | 1,341, 1,280, 1,630 | 51, 51, 52 | `lookups.success` 0.9916 and 0.992 and 0.9906, against 0.999; `publishes.saved` 0.9813 and 0.9864, against 0.99 |
| mass-failure | 558f06c | 3 | 100% of 8,986 | 599, 600, 600 | 1,369, 1,374, 1,345 | 80, 83, 82 | `repair_bytes_per_node_s` 500.2 and 541.5 and 530.5, against 500; `upkeep_bytes_per_node_s` 1247 and 1259, against 1200 |
| online-day | 558f06c | 3 | 92.63% of 80,939 | 489, 487, 488 | never, never, 1,680 | 213, 230, 197 | **48 `stale`, 1 `unfair`, 9 `false_saved`** |
| promise-50k | 6b8e79b | 3 | 100% of 285,233 | 434, 434, 435 | 872, 856, 897 | 90, 91, 91 | `lookups.packets_each` 90.38 and 90.91 and 90.54, against 90 |
| replayers | 558f06c | 3 | 99.998% of 1,178,072 | 323, 321, 323 | 416, 415, 416 | 73, 73, 73 | **36 `stale`** |
| short-lives | 558f06c | 3 | 100% of 62,461 | 300, 300, 302 | 382, 382, 378 | 48, 49, 49 | none |
| spam, its target | 558f06c | 3 | 100% of 2,996 | 563, 585, 630 | 886, 981, 1,175 | 130, 145, 126 | none |
| starved, its target | 6b8e79b | 2 | 99.997% of 36,605 | 805, 747 | 2,569, 1,750 | 162, 151 | `targets.p99_ms` 2569, against 2500 |
| thin-uplinks | 558f06c | 3 | 99.898% of 28,557 | 803, 802, 812 | 4,340, 4,320, 4,119 | 54, 54, 54 | none |
| worst-sybils-bluff | 6b8e79b | 2 | 99.971% of 170,571 | 763, 763 | 1,802, 1,786 | 119, 119 | **1 `stale`** |
| worst-sybils-forge | 6b8e79b | 2 | 99.985% of 170,579 | 449, 448 | 1,392, 1,363 | 134, 131 | **1 `stale`** |
| worst-sybils-misroute | 6b8e79b | 1 | 99.958% of 170,580 | 414 | 1,252 | 97 | none |
| worst-sybils-replay | 6b8e79b | 1 | 99.971% of 170,578 | 417 | 1,456 | 100 | **1 `stale`, 1 `false_saved`** |
| worst-sybils-stall | 6b8e79b | 2 | 99.978% of 170,568 | 885, 881 | 2,693, 2,518 | 95, 94 | `lookups.p99_ms` 2693 and 2518, against 2000 |
| worst-sybils-withhold | 6b8e79b | 1 | 99.958% of 170,580 | 414 | 1,252 | 97 | none |

- `brownout` makes every machine too slow for three minutes, in which calls are meant to fail. Its bounds are on the time after. At aa33821, 6 of 7 seeds pass.
- `long-partition` counts the two hours in which 30% of the peers are cut off from the rest.
- In `online-day`, the first record was an online provider's in over 99% of the answers that had one, with a p99 of 1.9 s. Most of its other failures are pages that lack an owner.
- `table_unusable_share` counts listed peers that are gone or blocked. They cost a lookup some waiting, and no answers.
- **Not run on this code:** `world`, and the seeds that the table lacks. `eclipse-region` and `worst-sybils` with all behaviours mixed, with `decoy` and with `freeze` were broken off after 2 core-hours each.

### Outdated records against the Sybils' share

[The design](rules/lookup.md#the-chance-of-a-stale-answer) derives 3 in 10 billion at 20%, for a peer that has joined. The plot is from cbd384f, and `docs/figures/sweep stale` makes it.
Newcomers account for the points above the derived line.

![](../docs/figures/stale-wrong.svg)

### Random accidents

    lanternway-lab soak --first 60000 --seeds 5400 --max-nodes 120 --out DIR

Of 3,211 random networks of up to 120 peers, 22 failed (6b8e79b). In 6 a client never had a path to an honest peer, in 4 it had lost its last, and [12 are unexplained](soak-grid.md#the-latest-batch).

## Real processes

[runs/](../docs/runs/README.md) has the reports, and [machines.md](../docs/machines.md) the commands. The machines were virtual, and identities had to prove their work. The present design has not been run on more than 1,000 real nodes.

| Run | Commit | Result |
|---|---|---|
| `promise-1k` on 10 machines of 2 cores, three seeds | 5425d51 | Passed. At least 99.98% success, p99 1.1 to 1.2 s, upkeep 543 to 601 B/s. On 5 machines its setup fills the cores, and it **fails**. |
| `bad-night` on 5 machines of 2 cores, three seeds | 5425d51 | Passed. 99.7% success through a partition, a power cut and lost disks. Publishes have a p99 of 13 to 16 s, which **misses** the aim of 5. |
| `make surge`: five times the load that 50 nodes can carry | several | They keep 39 to 79% of their peak, and **miss** the aim of 70% in 6 runs of 9. All is calm 10 s after. The first design kept nothing. |
| `make floods` on three cores, `make memory`, `make full-store` | 95292c4 and 880ec1f | Passed. A node peaks at 37 MiB under floods, 12 with lists of full size, and 56 with a full store. |
| `make peers` on one core, three seeds | cfbaa7e | We found 500 of 500 each time. libp2p found 489, 144 and 357. |

`make bench` measures 50 nodes on one machine. These runs alternated on 32 virtual cores, whose host was busy.

| | The first design, 4aabb97 | d85b827 |
|---|---|---|
| Lookups per CPU-second | 252, 356, 261 | 244, 231, 218 |
| p99 ms, with an aim of 14 | 17, 365, 232 | **32, 27, 14** |
| Seconds for 1,450 first publishes | 1.8, 2.0, 4.8 | 29, 29, 29 |

A first publish now waits 150 ms or more, so that [its place on the page](../docs/design/pages.md) is fixed before any Sybil learns the key. That is the probable cause of the last row.

## Beside the first runs of protocol 3

`SEEDS=1 CONDITIONS=promise SYSTEMS=lanternway bench/run -nodes 600 -ops 300`, on a machine whose other cores and disk were very busy. The last four rows are all the runs that were made there, in order.
Every lookup and publish succeeded.

| Commit | Cores | Late packets in publishes | First record p50, s | Settled p50 / p99, s | Packets / kB a lookup | Publish p50, s | Packets a publish |
|---|---|---|---|---|---|---|---|
| 29c9538, earlier and elsewhere | 3 | | 0.04 | 0.30 / 0.39 | 58 / 10.9 | 0.47 | 110 |
| 247b2e0 | 2 | 39% | 0.61 | 0.62 / 1.14 | 49 / 10.8 | 9.18 | 885 |
| 29c9538 | 2 | 39% | 0.04 | 0.63 / 1.14 | 48 / 9.5 | 8.93 | 749 |
| cebf8c0 | 2 | 2% | 0.05 | 0.30 / 0.41 | 63 / 12.7 | 0.47 | 104 |
| 92dfb3e | 2 | 1% | 0.04 | 0.30 / 0.43 | 76 / 13.7 | 0.47 | 131 |

The run of 247b2e0 looked like a regression, until the old build fell behind in the same way. Its slow first record was not traced. That waits for the disk, which is the likely cause, and cebf8c0 has the same core.
The rise in packets from 58 to 76 was not traced either. The bytes that are marked as lookups' were 10.6 and 10.7 kB in the last two runs, so it is probably other traffic that the subtraction of the idle background leaves in.
