# The results of protocol 3, and comparisons of commits

This was docs/results.md at 1b7f746a. [That page](../docs/results.md) has the current figures.

A commit that is marked † speaks protocol 3, but for 36ba53fa, 64406c75, 7ef08aee and dc3797e7, which speak protocol 4, as e2a97c5f does.
The unmarked ones from 664b5929 on speak protocol 3 too, and the earlier ones [protocol 2](results-protocol-2.md). Unless a row says otherwise, it is from one run.

A *Sybil* is one of many fake peers that one attacker runs. The *p50* is the median wait, and the *p99* the wait that 99% stay within.
Real runs were made on Linux virtual machines whose hosts were shared with others. Simulated figures do not depend on the machine.

## Beside libp2p and Mainline

    CONDITIONS=promise make peers

These are medians of three seeds, on four cores of a busy machine, with Lanternway at 10387e33 †. The 1,000 nodes have real sockets in one process, with a median round trip of 120 ms and 1% loss.
A fifth are Sybils, a tenth of the rest have just died, and 5% of pairs are blocked. No lookup is a spot check. [lab/peers/README.md](../lab/peers/README.md) has the method. Bold marks what a peer wins.

| | Lanternway | libp2p | Mainline |
|---|---|---|---|
| Lookups that succeed | 100% | 99.4% | 97.6% |
| First record, p50 / p99 in s | 0.04 / 0.08 | 0.39 / 1.13 | 0.24 / 2.82 |
| Final answer, p50 / p99 in s | 0.25 / 0.36 | 40 / 60 | 2.75 / 6.64 |
| Packets / kB a lookup | 58 / 13.6 | 1,181 / 541 | **27 / 4.2** |
| CPU ms a lookup, without / with upkeep | 6.2 / 24.6 | 340 / 349 | 14.5 / **14.5** |
| kB / CPU ms when stopping at the first record | 12.1 / 7.9 | 138 / 105 | **2.1 / 7.5** |
| Publish, p50 / p99 in s | 0.47 / 0.88 | 35 / 59 | 3.06 / 6.91 |
| Packets / kB / CPU ms a publish | 110 / 26.2 / 18.5 | 1,238 / 551 / 354 | **41 / 6.5 / 17.3** |
| An idle node's kB a second | 0.39 | **0** | **0** |

So small a network flatters Lanternway, since every node lists every other. The other two do no upkeep here, which flatters them. In one seed 6% of libp2p's packets were late for want of
processor time, and its time to a final answer is set by its time-outs. Mainline signs and encrypts nothing. Between seeds its CPU a lookup ranged from 11.7 to 15.6 ms, and Lanternway's with upkeep from 22.9 to 28.0.
The two eclipse conditions were not run.

At ffcd63de †, on three cores, Lanternway's medians were much the same: 100% success, a final answer in 0.25 / 0.41 s, and 6.0 / 24.4 ms of CPU a lookup. Mainline took 12.6 and 10.3 ms there on two seeds, so the aim of matching its CPU is **missed**.

## The full size

### 50,000 real nodes

[The gauntlet](../docs/machines.md) ran at b24fde5d † on 100 virtual machines of 8 cores. It has 40,000 real processes, a third of them behind NATs, and 10,000 Sybils, with 1% loss and 5% of pairs blocked.
It met all 18 of its bounds, but **it failed.** It had 2 outdated answers, 12 false not-founds and 26 records that were wrongly called saved, which [gauntlet.md](gauntlet.md#the-second-run) explains. [runs/gauntlet-second.txt](../docs/runs/gauntlet-second.txt) has every figure.

| Phase | Lookups a second | Success, % | p50 / p99, ms |
|---|---|---|---|
| Churn and Sybils | 1,001 | 99.998 | 414 / 695 |
| The key that 10,000 more IDs surround | 10 | 100 | 819 / 1,357 |
| A tenth of the machines lose power | 953 | 99.37 | 436 / 11,232 |
| Three minutes later | 1,013 | 99.995 | 428 / 785 |
| Three tenths are cut off | 1,017 | 95.14 | 578 / never |
| A minute after that has healed | 1,013 | 100 | 434 / 754 |
| The last step of load with a p99 under 5 s | 21,811 | 99.802 | 481 / 2,901 |

In the first phase a lookup took 29 kB and 89.5 packets. At d4f7e05e, the simulator's waits and costs for that phase were [within 9% of the real ones](gauntlet.md#the-full-size), and its upkeep was 22% higher.
The last row is 27 lookups a second for each core, which **misses** the aim of 42.

`make zones` runs 4,000 real nodes and 1,000 Sybils on one machine of 32 cores. At 957b64f2 † its first phase had 100% success and a p99 of 672 ms, and it broke no promise. Its partition filled the cores, so with 95.4% in all it **misses** its bounds.
Owners have since stopped offering most records again in a partition. Among 600 simulated peers at 52dce7e8 †, those offers take [2.3 packets a second for each, and not 20](recounts.md).

### 2 million simulated peers

    GOMEMLIMIT=106GiB lanternway-lab sim scenarios/world.toml --out DIR

At 9bff4781 † this [passed](../docs/runs/world.txt) for its whole length, with no violation and all 8 bounds met. It took 104 GiB, and 73 minutes of 30 cores that had other work too. That **misses** the aims of 100 GiB and an hour.

| | Figure | Bound |
|---|---|---|
| Lookups that succeed, of 4.65 million | All but 33, which timed out | 99.99% |
| Their p50 and p99, ms | 381 and 813 | 500 and 1,000. The p99 **misses** the aim of 700 |
| Their packets and kB | 95 and 32 | 100 packets |
| Publishes that are saved, of 167,750 | All, with a p99 of 977 ms | 99.9%, and 2,000 ms |
| All that a member sends, B/s | 1,840, of which 1,085 is upkeep | 2,750 |

## Simulated networks

    lanternway-lab sim scenarios/NAME.toml --out DIR

Each [scenario](../scenarios) describes a network, and bounds that a run should meet. Most have 20% Sybils, 5% of pairs blocked, and 30% of peers leaving each hour.
A run also fails if it breaks a [promise](../docs/promises.md). Each was run on its own seed. The simulator [gives the peers some things for free](../docs/lab.md), such as all computing.

| Scenario | What it is | Commit | Success, % | p99, ms | Violations, and bounds missed |
|---|---|---|---|---|---|
| `promise-50k` | 50,000 peers | 357243c5 † | 99.998 | 787 | none |
| `worst-sybils` | The same, with all [attacks](../docs/attackers.md) mixed | 20993b8b † | 99.994 | 1,815 | none, but the aim for the p99 is 1,200 |
| `eclipse-tight` | 10,000 more Sybils around one key | 558f06c | 100 | 1,362 | none |
| `beside-a-crowd` | Keys beside a crowd of Sybils | 19b56eda † | 99.988 | 2,209 | none |
| `hot-key` | One key that is asked for 2,200 times a second | 20993b8b † | 99.999 | 840 | none, but the aim for the p99 is 800 |
| `hot-flux` | A popular key whose providers keep changing | 789c1c0 | 99.994 | 2,396 | none |
| `buried` | A popular key with one real provider and 2,000 false ones | a84f107 | 100 | 2,093 | p99, against 2,000 |
| `replayers` | Sybils who show old versions | 789c1c0 | 99.996 | 418 | none |
| `mass-failure` | Half of the honest peers vanish at once | a84f107 | 99.989 | 3,548 | upkeep, repair, and the busiest peer's packets |
| [`doubling`](../docs/runs/doubling.txt) | 5,000 peers double, and half then lose power | 20993b8b † | 99.972 | 3,147 | the p99s of lookups and publishes, upkeep, and the busiest peer's packets |
| `long-partition` | 30% of peers are cut off for two hours | b3fc752 † | 99.204 | 3,584 | success and p99, with 134 false not-founds during the partition |
| `bad-night` | A partition, a power cut and lost disks | b3fc752 † | 99.935 | | none |
| `old-providers` | A key's first providers, under heavy churn | a84f107 | 97.368 | | success, and **one `unfair`** |
| `thin-uplinks` | Uplinks of 100 kbit/s | e5f1662 | 99.734 | **7,637** | the promised 5 s |

`make crowds` sweeps from 20 to 10,000 IDs around a key, among 800 to 2,000 peers. These runs are on seed 1. Their builds also logged each reading beside a crowd.

| Runs | Commit | Result |
|---|---|---|
| `one`, `many`, `spam` and `nats` with 20 and 100 IDs; `1000-one`, `1000-spam`, `1000-nats` and `1000-tight`; the three `old`; `200-sprawl` | 19b56eda † | All 16 pass. The worst p99 is 4.9 s, in `1000-tight`, and the next 3.2 s |
| `one`, `many`, `spam` and `nats` with 50 and 200 IDs; `10000-one`, `1000-many` and `20-tight`; the three `old-nats-spam` | dd15f1c2 † | All 14 pass. The worst p99 is 2.8 s |
| `10000-many` | 32286acb | **It [fails](../docs/bugs.md).** In the first 175 of its 180 s, all of the target's lookups and 99.8% of the others succeed, but their p99 is 8.0 and 5.5 s |
| `80-shade` | dd15f1c2 † | **It [fails](../docs/bugs.md),** with one `unfair` |
| `10000-nats` | 19b56eda † | It was stopped during its follow-ups, so it has not passed. It had met its bounds, with 99.03% and 4.9 s for the target, and no violation |
| `10000-spam` | | It was stopped early, for want of processor time, and has no result |

| Other runs with crowds | Commit | Result |
|---|---|---|
| `beside-a-crowd`, seeds 1 and 2 | dd15f1c2 † | Both pass, with 100% and 99.988%, and p99s of 1.8 and 1.9 s |
| `eclipse-1k` | 19b56eda † | It passes. The target has 100%, and a p99 of 1.8 s |
| `eclipse-region` with 30,000 peers, a third behind NATs, and 10,000 IDs that arrive during its 70 s | dd15f1c2 † | All 636 lookups of the target are right, with a p99 of 1.5 s |

### The density of a billion records

`lanternway-lab sim scenarios/density.toml` has about 58,000 copies at each holder, and half of its members are Sybils. Its three hours were run at 20993b8b † ([figures](../docs/runs/density.txt)).

| What | Bound | Result |
|---|---|---|
| Violations and false not-founds | none | none, in 409,989 lookups |
| Lookups that succeed within 1.5 s | 99.9% | 99.84% succeed at all, which **misses**. [A shorter run](density.md) had nearly all its time-outs at newcomers with no honest contact. The p99 is 681 ms |
| Repair | 1,500 B/s | 1,785 B/s, which **misses**. [The journal](density.md) says what it is made of |

### A library

One owner at the default cap is given a list of keys, among 20% Sybils with 1% loss and 5% of pairs blocked. The receipts of every saved key are checked.

| Scenario | Commit | Keys a second | Bytes a key | Also |
|---|---|---|---|---|
| `library-1k` | 84f716a † | 53 | 844 | Others' p99 is 625 ms before and during the import, and so is the owner's |
| `library-500k`, which sees the first 130 s | 141013f † | 37 | 1,395 | The owner talks to at most 402 addresses in two minutes |

### A lookup's wait and bytes

These runs are cut down, so that each could be made on three seeds. Each cell has the scenario's own seed, 101 and 202. None broke a promise. In each build the stallers are aimed at its own waits.

    lab/cuts NAME DIR --seed N

| | Aim | 48d5d43a | 36ba53fa † |
|---|---|---|---|
| `50k`: p50, ms | 300 | 427, 432, 432 | **423, 423, 423** |
| Its p99 | 500 | 765, 799, 798 | **683, 696, 715** |
| Its kB a lookup | 19 | 29, 28.6, 29.8 | **28.8, 28.4, 29.5** |
| Its packets | 90 | 88, 87, 90 | 88, 87, 90 |
| `linger`: p99, ms | 800 | 1,579, 2,763, 1,333 | **1,018, 985, 946** |
| `worst`: p99, ms | 1,400 | 2,322, 1,712, 1,704 | 1,387, 1,320, 1,274 |
| `deployed`: p99, ms, with who is online | 1,000 | 1,409, 1,368, 1,604 | **1,188, 1,149, 1,240** |

Bold marks a miss, and [the journal](a-holders-budget.md) has the causes. In `deployed` the later build stops at five online owners, and the earlier one checks all.
Each of its runs there has one first page in 3,200 that lacks a senior, where the earlier build has one in all three. On the last two seeds of `50k`, one lookup in 19,000 times out in both builds.

| Other runs | Commit | Result |
|---|---|---|
| `promise-1k` for a minute | 364935d † | p50 273 ms, p99 577 ms, 51 packets and 14.6 kB |
| `promise-50k` with a third behind NATs, [for 20 s](shortcuts.md) | 23ddd5a7 † | 100% success and 87.4 packets. A p50 of 360 ms, a p99 of 666 and 29.8 kB **miss** the aims |
| `peak-failure` [with 3 records a node](thinned-homes.md), in its outage, on three seeds | 087d2774 † | The p99 of absent keys is **3.0** s on each, against 1.5, and that of publishes 1.4, **24 and 3.8**, against 3. That of other lookups was **3.1** s at 368544a6, on one seed, against 1 |
| `last-signer` with 5,000 peers, one record each and 25 keys, for 110 s | 087d2774 † | All 1,519 lookups of those keys are right, with a p99 of 4.8 s |
| The cuts `placed` and `replayers`, and `placed-large` | 36ba53fa † | No stale answer in 31,925, 19,705 and 10,003. All lookups of `placed-large` succeed, but it **fails** with 7 keys of 60 [`unfair`](../docs/bugs.md) |
| `eclipse-tight`, `eclipse-region` and `eclipse-adaptive`, with 3,000 IDs among 11,000 peers for a minute | dd15f1c2 † | All of about 600 lookups of the key are right in each, with p99s of 1.8, 1.6 and 2.9 s. The upkeep of `eclipse-region`, whose crowd has just come, is **2,534** B/s, against 1,500

## Real nodes

| What | Command | Commit | Machines | Result |
|---|---|---|---|---|
| 1,000 nodes, on three seeds | `lanternway-lab run scenarios/promise-1k.toml` | 5425d51 | 10 of 2 cores | At least 99.98% success, with a p99 of 1.1 to 1.2 s. On 5 machines the setup fills the cores, and the run **fails** |
| 600 nodes through a partition, a power cut and lost disks, on three seeds | `lanternway-lab run scenarios/bad-night.toml` | 5425d51 | 5 of 2 cores | 99.7% success. Publishes have a p99 of 13 to 16 s, which **misses** the aim of 5 |
| One owner's 100,000 keys among 40 nodes, at the default cap and a round trip of 100 ms, without liars | [The journal](delegates.md#on-real-nodes) has the set-up | aaa8730 † | 2 cores | All are saved in 31 minutes, 53 a second. For each, the owner sends 889 bytes. After a restart its API answers in 3 s, and all are shown saved in 18 s |
| One owner's 6,000 keys among 1,000 nodes, with 20% Sybils, 1% loss and 5% of pairs blocked | `lanternway-lab run scenarios/library-1k.toml` | 133cfe1 † | 19 cores | All are saved, 41 a second, at 1,220 bytes a key. Others' p99 is 660 ms meanwhile and 776 before, and the owner's 449 |
| The same with 12,000 keys among 40 nodes, on one seed | [The journal](delegates.md#forty-members-with-liars) has the command | 7943349b †, with a patch | 6 shared cores | All are saved, 34 a second, at 1,967 bytes a key, which **misses** the aim of 1,500. Others' p99 rises by 3%, and the owner's is 517 ms |
| Kubo 0.43.1's sweep of 4,000 keys among 40 Kubos, without a cap or delay | `lab/peers/kubo-sweep` | | 4 cores | The owner sends 4,685 bytes a key |
| A list of 10,000 saved keys among 40 such nodes, at the default cap | `POST /v1/lookups`, and `lanternway find - --json` | dc2acd5c † | 2 cores | 99 s at 931 bytes a key, and 104 s through the command, which also asks who is online. All were right. Single lookups meanwhile had a median of 106 and 114 ms |
| One reader among those, of 3,000 keys | [The journal](bundles.md) has the set-up | fe42f3df † | 4 cores | At the cap, 64 lookups a second with 10 callers and 138 with 100. Without caps, 1,665 with 300 and 2,174 with 1,000. By their bytes, a fifth to a quarter were [spot checks](../docs/design/spot-checks.md). With none, and Linux's usual small socket, about 1,000 |
| An owner of 100,000 keys moves, among 80 such nodes | [The journal](moves-by-heartbeat.md) has the set-up | 7a246b1 † | 2 cores | After 60 s, 300 of 300 answers with `online=true` had the new address. Of 100 without it, none had after 70 s |
| 24 members with 47,010 records each are joined by 24 more in 30 s, at the default cap | [The journal](bulk-repair.md) has the set-up | e2229bb † | 5 cores | All 1,701 lookups are right, and the worst 15 s have a p99 of 2.1 s. Repair takes 275 bytes a copy, which **misses** the aim of 250. [A run of b15189b](bulk-repair.md#since-members-lag) on idle time had 290, and slower lookups |
| qBittorrent with 10,000 torrents and Kubo with 20,000 pins, at the default cap among 40 members, with no added delay | `make libraries` | 61be826 † | 2 cores | All are saved in 4 and 7 minutes, at 0.9 kB a key. All are found, also after a restart of the node or of the program |
| The same with 100,000 pins in Kubo | `make libraries TORRENTS=0 PINS=100000` | 9bff4781 † | 32 busy cores | All are saved in 36 minutes, at 0.96 kB a key, and all are found after either restart. The owner's node has up to 196 MiB |
| One Kubo publishes an IPNS name twice, and another resolves it, with no added delay | `go test ./interop -v -run TestClients/Kubo_follows` | f080814 † | 2 cores | The newer value comes 0.35 s after the publish has ended |
| Two libp2p hosts in separate processes, with no other router and no added delay | `go test -C libp2prouter -v -run SeparateProcesses` | de960a19 † | idle time | One finds, dials and pings the other in 10 ms by CID, and in 259 ms by peer ID |
| BitTorrent clients and Kubo in VPNs and behind proxies | `go test ./interop -run TestNoLeaks` | e2a97c5f | 2 busy cores | None of 46 set-ups publishes the home address |
| The cost of a call among 50 nodes, in three runs in turn with 48d5d43a | `make bench` | 7ef08aee † | 32 cores | 410, 435 and 461 lookups for each CPU-second of the whole network, against 501, 449 and 501, so a lookup is **dearer**. It takes 5.7 kB, against 7.6. The first 1,450 publishes take 2.6 to 2.9 s, against 29, and there are 60 to 64 for each CPU-second, against 51 to 55. A node with 1,700 records has 10.1 MiB, against 9.9 |
| The same, in turn with the first working version, 23b45f9 | `make bench` | dc3797e7 † | 32 cores | 420 to 429 lookups for each CPU-second, against 181 to 189, and 5.5 to 6.0 kB against 35. Those publishes take **2.7 to 2.9 s,** against 1.6 |
| The cost of a call among 2.2 million strangers, in three runs | `make bench-cold` | 53bf8c26 † | 32 cores | 21.2, 22.4 and 20.6 ms of CPU for a lookup, and 46.9, 46.2 and 42.2 for a publish, which **miss** the aims of 13 and 30. At such a node an announce takes 12 to 16 ms, and a status 4 |
| Five times the load that 50 nodes can carry | `make surge` | dc2acd5c † | 1 core | They keep 90% of a peak of 814 right answers a second |
| A node's memory | `make floods` | 95292c4 | 3 cores | 37 MiB under floods |
| Its peak with a full store and full marks | `make full-store` | 4ecced18 † | 3 cores or idle time | 60 MiB at most in three shapes, with up to 1,061,000 records. The last part of one was cut short. With 1,043,000 records whose numbers are random it is 67.2 MiB, which **misses** the bound of 64. [The journal](packed-stubs.md#stubs) has the parts |
| One owner's million keys among 40 members, without a cap | [The journal](packed-rows.md#figures) has the set-up | f68b35bb † | 3 cores | All are saved, and 10,000 of 10,000 lookups are right. The owner peaks at 121 MiB, or 129 while all are listed. Holders have 700,000 records each, peak at 52 to 58 MiB, and start in 1.5 s |
| A restart of an owner of 100,000 keys among 40 members | The same page | dd7f1a05 † | 3 cores | The API answers after 3.8 s, and all are shown saved after 19 s |
| A member's disk writes for each of its 8,000 keys, at the default cap, if it also holds them | [The journal](million-upkeep.md#disk-writes) has the set-up | 82cf92fb † | 2 cores | 1.8 kB |
| A million keys that are all due, at the default cap among 24 members | `make million FLAGS=--for=1m` | 52dce7e8 † | 3 cores | 64 renewals a second, where 23 keep them alive. That comes to 18.5 kB a second over a day. The owner peaks at 118 MiB, and a holder of all at 50 |
| The same with names | `make million FLAGS="--named --for=2m"` | 4ecced18 † | 3 cores | 54 a second. The owner peaks at 138 MiB, which **misses** the bound of 128. [Later savings](packed-stubs.md#a-million-keys) have had no whole run |
| Starting and listing those, without names | `make million FLAGS=--for=1m` | 52dce7e8 † | 3 cores | The API answers after 6 s, and all are shown saved after 90 s. A first page takes 0.3 s of CPU, and `lanternway list` 35 |
| 700 nodes join and publish at once, on one seed | `lanternway-lab run scenarios/opening-day.toml --set scale=0.5` | aaa8730 † | 5 cores | 100% success, with a median of 318 ms, a p99 of 560 ms and 51 packets a lookup |
| The promises, checked by a separate client | `make audit SEED=90417` | b24fde5d † | 32 cores, which it overloaded | **All four plays fail.** No answer was forged, expired or outdated, and none falsely saved. But up to 43% of the calm lookups by popularity failed, and so 143 records count as `lost`. [The journal](audit-quiet.md#after-the-cures) has the rest |
| One of those plays | `make audit SEED=90417 PLAY=storms` | fc137a41 | 7 shared cores, overloaded throughout | No answer was wrong, denied or lost. It **does not pass:** members were not serving in 29 of 6,832 looks, and only 83 to 85% of the ordinary lookups succeeded. The audit's own wire was late in 77 seconds, and shed 75,000 packets |
| The promises and the newer features, with 20% liars under faults, on two seeds | [The journal](independent-check-protocol-3.md) has the method | ff688cc7 † | 12 cores | **Both [fail](../docs/bugs.md),** with one false not-found under overload, four short pages and one late call. None of 35,744 lookups had a forged, expired or outdated record, and nothing was lost or falsely saved. On a healed network 0.5% failed or took over 5 s, or 3.5% if the waits inside bulk lookups count |

### Each interface

    make bench-calls

These are medians of three runs in turn, among 50 real nodes on loopback and 32 idle cores. CPU is that of all nodes and of the command, for one call, with the worst run in brackets. No key is repeated at a node within a row.

| Call | CPU ms, 29c9538 | ffcd63de † | Median wait in ms, 29c9538 | ffcd63de † |
|---|---|---|---|---|
| HTTP: a new key | 4.1 (4.5) | 3.6 (4.1) | 2.0 | 1.7 |
| An absent key | 3.2 (3.4) | 3.0 (3.5) | 1.3 | 1.2 |
| A key with 40 providers | 6.4 (6.8) | **7.1** (7.8) | 3.4 | 3.8 |
| A publish | 11.9 (12.6) | **12.9** (13.0) | 164 | 165 |
| A withdrawal | 19.2 (21.3) | 16.9 (17.0) | 5.8 | 5.2 |
| A new key, with 300 callers at one node | 4.5 (4.8) | 1.2 (3.0) | 402 | 347 |
| The router: a new key | 4.4 (4.4) | 3.9 (4.6) | 2.0 | 1.8 |
| A key with 40 providers | 11.0 (11.8) | 10.3 (10.7) | 5.0 | 5.2, with a p99 of **173** against 12 |
| The tracker: a new key, which it also publishes | 26.6 (28.2) | 24.2 (24.7) | 7.0 | 7.3 |
| The command: `find` | 17.6 (17.9) | **18.3** (19.4) | 12.1 | 13.1 |
| `provide -` with 1,000 keys | 15,600 (16,500) | 4,100 (4,100) | 9,540 | 2,230 |
| A node's second, from 5 s after the last call | 1.2 (1.3) | **1.6** (2.0) | | |
| A first lookup, from the start of a killed node | | | 65 | 58 |
| Starting all 50 nodes | 5,500 (6,000) | **6,200** (6,500) | 1,200 | **2,000** |

Bold marks what has become dearer. [The journal](waking.md#beside-29c9538) has the Go package.

### The public tracker

    make bench-tracker CORES=0-7        # at 64406c75†; go run ./lab/announcer --cores 0-7 --workers 8 /usr/bin/opentracker

A million peers announce by UDP on loopback, in swarms whose sizes follow Zipf's law. Each tracker had three runs in turn on a 32-core virtual machine, and one of opentracker's on eight cores gave no figure.

| Announces a second | Lanternway | opentracker | Ratio of the medians |
|---|---|---|---|
| One core | 135,000 to 146,000 | 94,000 to 105,000 | 1.45 |
| Eight cores | 414,000 to 457,000 | 529,000 to 540,000 | 0.78 |
| Eight cores, with `--sockets 66 --open 1056` | 581,000 to 608,000 | | |
| Most memory | 71 MiB | 33 MiB | |

## Hot keys, presence and watches

The first two rows are cut-down scenarios. The journal has their settings, for [hot keys](hot-keys-sooner.md) and for [checks](cheap-checks.md).

| What | Command | Commit | Machines | Result |
|---|---|---|---|---|
| A key with 1,000 providers and 2,200 readers a second, among 20,000 peers | `lanternway-lab sim scenarios/hot-key.toml` | 087d2774 † | simulated | In the crowd's first 25 s, 99.998% success, a p50 of 477 ms and 97 packets. The p99 of 814 ms **misses** the aim of 800 |
| Lookups that ask who is online, among 50,000 peers | `lanternway-lab sim scenarios/as-deployed.toml` | 20993b8b † | simulated | [No violation](../docs/runs/as-deployed.txt), 99.91% success, and a p99 of 782 ms to an online provider. 0.007% of running owners are called offline. A p99 of 1,716 ms and 56 kB **miss** the aims of 1,200 and 45 |
| 600 watches at 96 real nodes, half of them behind NATs, beside 24 Sybils | `lanternway-lab run scenarios/watchers-120.toml` | ddee841e † | 4 cores | All 762 changes are shown, with a p50 of 500 ms and a p99 of 1,026 from the start of the publish |
| Pointers at 80 real nodes beside 20 Sybils, under kills, a pause, a partition, and old and empty disks | `lanternway-lab run scenarios/pointers-100.toml` | 6d6bff29 † | 32 cores, with other work | No violation in 13,839 lookups and 3,727 sets and withdrawals. 99.95% of the lookups succeed. Watchers show all 954 changes, with a p99 of 0.95 s |
| 1,000 idle watches at one node of a devnet | [The journal](watching.md#what-was-measured) has the set-up | before 894e74d3 † | 4 cores | They add 470 bytes a second, sent and received |
| 20,000 watchers of one key | `lanternway-lab sim scenarios/watched-key.toml` | 04375deb † | simulated | Half have a change after 13 s, and 99% after 50 s. No lookup fails, and the busiest peer has 626 packets a second |

## Upkeep and joins

The two simulations of upkeep have 50,000 peers.

| What | Command | Commit | Result |
|---|---|---|---|
| A real newcomer's lists among 2.2 million, on loopback with four cores | `make memory` | ed190a5e † | 19 s and 3.4 CPU-seconds, read from `/proc`. The node then has 11.6 MiB |
| 667 newcomers with no count and seven Sybils among their eight bootstrap peers, simulated | `lanternway-lab sim scenarios/one-honest-contact.toml` | 258c007e | No wrong result. A first lookup takes 634 ms, or 2.5 s at the p99 |
| 639 such newcomers whose one honest peer is blocked from them, where Sybils are half of the members, simulated | The same, with `--seed 17 --set link.blocked=true --set attack.0.share=0.4` | 8b7349a3 | No wrong result. All their lookups time out, which the lab counts as 12 `lost` |
| A member's upkeep, simulated | `lanternway-lab sim scenarios/promise-50k.toml` | 20993b8b † | 983 B/s against an aim of 1,000, and 174 new addresses a minute |
| The same where a quarter of the homes serve | `lanternway-lab sim scenarios/as-deployed.toml` | 20993b8b † | 1,154 B/s. Its 295 new addresses a minute **miss** the aim of 250 |

## Light clients

Each is started for one lookup, with 20% Sybils, 5% of pairs blocked and a median round trip of 120 ms. The bytes are the mean of all that anyone sent for it.

| What | Command | Commit | Success | p50 / p99 | Bytes |
|---|---|---|---|---|---|
| Simulated, among 50,000 | `lanternway-lab sim scenarios/light.toml` | 141013fb † | 9,721 of 9,722 | 0.68 / 1.74 s | 49 kB |
| Among 200 real nodes on four cores | `lanternway-lab run scenarios/light.toml --set network.nodes=200 --set load.lookups_per_second=12 --set load.updates_per_second=0.2 --set setup=60s --set warmup=20s --set duration=80s` | 141013fb † | 474 of 474 | 0.69 / 1.46 s | 49 kB |

## Between two homes

    make nat-matrix

Real qBittorrent 4.5.2, Transmission 3.00 and Kubo 0.43.1 behind Linux's NAT, with a round trip of 80 ms and no loss, on 2 cores of a busy machine, at 2349b0c2. Each cell has one seeder, idle for 3 minutes where routers forget in 2.
Each downloader has a new node, router and address. The time is from the user's request to the whole file of 32 KiB. The aim is 19 of 20 within 30 s where routers keep ports.

| Seeder's router | Downloader's | qBittorrent | Transmission | Kubo |
|---|---|---|---|---|
| keeps ports | keeps ports | 20 of 20, median 4.4 s | 20 of 20, median 17.8 s | 20 of 20, median 4.3 s |
| changes ports | ports forwarded | 2 of 2, by 2.7 s | 2 of 2, by 12.1 s | 2 of 2, by 3.7 s |
| ports forwarded | changes ports | 2 of 2, by 2.4 s | 2 of 2, by 12.3 s | 2 of 2, by 1.7 s |
| keeps ports | no firewall for itself | 2 of 2, by 4.1 s | 2 of 2, by 16.2 s | 2 of 2, by 4.5 s |
| no firewall for itself | keeps ports | 1 of 1, in 2.2 s | 0 of 1, told after 34 s | 0 of 1, told after 8 s |
| either or both change ports | | 0 of 3, told by 1.4 s | 0 of 3, told by 2.5 s | 0 of 3, told by 0.3 s |

With two different clients behind routers that keep ports, both directions have 20 of 20. The median is 14.0 s from qBittorrent to Transmission and 16.4 s the other way, and the longest is 27.6 s.
That is one run. [bugs.md](../docs/bugs.md#lesser-faults-without-a-test) has a rare miss from earlier ones.

    go test ./lab/sim -timeout 0 -run TestIntroductionsAsDeployed -v -intro-nodes 20000

Simulated, at d3b75a83, under the conditions of `as-deployed` with 20,000 of its 50,000 peers: all 1,628 introductions arrive within 2 s, with a median of 0.22 s and a p99 of 0.83 s, and liars have no program sent anywhere.
That leaves out 94 pairs between which no datagram passes, who are never introduced.

## What the rule of evidence costs

A reader gives every member its whole wait, and says that a key has no more records only on the word of its listed holders. The waits elsewhere on this page, and the chances in [the lookup's design](../docs/design/odds.md#a-stale-answer), were measured with shorter waits.

| Measure | Command | 664b5929 | 05efe87b |
|---|---|---|---|
| Saved keys, absent keys and publishes that succeed, simulated | `lanternway-lab sim scenarios/promise-1k.toml` | 100% each | 100% each |
| Its p50 and p99 for saved keys | | 272 and 571 ms | 340 and 665 ms |
| The same for absent keys | | 254 and 465 ms | 305 and 481 ms |

After a disaster the cost is larger. In `last-signer` with 1,500 simulated peers for 3 minutes, 98.8% of saved keys are found where 99.5% were, and 34% of absent keys are answered where all were. The rest time out.
In soak seeds 694 and 51183 nearly all honest members die or lose their disks, and no link names its maker. Those who join afterwards stay in doubt, so only 6% and 33% of lookups succeed.

On real nodes, all the fixes up to e3c208da make a lookup cost about 15% more processor time. Three alternating runs of `make bench` on 32 cores had 365, 387 and 409 lookups per CPU-second, against 443, 480 and 440 at 664b5929. They had 48, 48 and 50 publishes, against 49, 56 and 52.

An owner asks the holders before it signs anything from its disk. That raised the traffic of renewals by 7.5%, in one simulated run with many restarts.

## One busy node

This section was part of docs/busy.md, and "now" is 434fd743.

`make bench-busy FLAGS="-own 0-7 -others 8-31"` loads one node among 301 real members, at a round trip of 100 ms and without caps.
Half of the calls are for keys without records, and every answer is checked. [The command](../lab/onenode/main.go) lists its steps.
These are right answers a second on a virtual machine with 32 AMD EPYC cores, in three runs in turn with 48d5d43a. In the third, the
host kept the machine's processors waiting for 429 s in all, against under 5 s in the others.

| Load | Cores | 48d5d43a | Now | Third run |
|---|---|---|---|---|
| New keys | 1 | 271 to 296 | 2,194 and 2,218, at a p99 of 0.5 s | 1,464 |
| The same, with 18,000 offered over 8,000 connections | 1 | 2 to 5, in up to 550 MiB | 1,908 and 2,231, in up to 326 MiB | 1,216 |
| New keys | 8 | 318 to 328, under Zipf's law | 9,079 and 9,801 of 10,000 offered, at a p99 of 0.9 s | 6,143 |
| The same through `/routing/v1` | 8 | | 8,275 and 8,396 | 3,846 |
| Zipf's law over a million absent and 80,000 saved keys, at the public gateway | 8 | | 17,695 with 2% failing and a p99 of 0.9 s, and 18,099 with none and 0.2 s | 7,565 |
| Repeated announces | 1 | 1 to 5, with 400 offered | 1,102 and 1,106 | 192, before they were bounded |
| Memory for a watch over HTTP | | 71 to 74 kB | 22 and 23 kB | 23 kB |

In the second row the refusals are slow, so the connections fill and most of the offered calls are never sent.

These were measured once:

| Load | Cores | Result |
|---|---|---|
| New keys through the Go package | 8 | 12,300 a second, with 3% refused |
| One list of new keys at `/v1/lookups` | 8 | 4,000 a second |
| Pages of 20 records | 8 | 2,000 at `/v1/providers`, 1,100 to 2,700 at `/routing/v1`, 1,700 in a list and 3,200 in Go |
| Ten saved and ten absent keys | 8 | 25,000 a second on three cores, which was all that was offered |
| Announces, with more offered than it can take | 1 | 1,400 repeated ones, or 390 under Zipf's law, where most must be published |
| A lookup among 2.2 million members, by `make bench-cold` | | 8.3 ms of processor time among strangers, and 1.6 to 2.6 ms among members that it remembers |
| A bystander's p99, beside 6,500 lookups a second at members with default caps | | 113 ms, and 203 ms before. Each is of under 200 calls. The members sent 87% of their caps |

The public gateway takes one connection for every eight files that the process may open, and closes any more. With `ulimit -n` at 20,000, that held it to 21,000 calls a second.

## Not measured

- `doubling` has not been run with 50,000 peers on this protocol.
- Each attack alone has not been run at the full 50,000 peers since 6b8e79b.
- The services for macOS and Windows have not been run on those systems, and no router but miniupnpd has been tried.
