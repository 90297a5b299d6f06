# Baseline: the starting line

There are two. Versions up to 4aabb97 were measured against the first working network, 23b45f9. Everything after 4aabb97 is measured
against [4aabb97 itself](#the-second-baseline-4aabb97).

## The first working network: 23b45f9
The first hardened versions were measured against this commit. `make bench` on an idle machine with 32 cores; real processes; three runs,
alternating with those of the first hardened version.

| | Must be | 23b45f9 | 682025a |
|---|---|---|---|
| A devnet of 50 serves after, s | 15 | 1.5, 1.5, 1.4 | 1.5, 1.4, 1.4 |
| Private memory with 600 records, MiB | 15 | 6.9, 6.9, 7.1 | 7.1, 7.1, 7.6 |
| under a flood of garbage | 64 | 11.3, 10.9, 11.4 | 11.8, 11.7, 11.8 |
| Strangers answered a second, on one core | 6,000 | 7,881, 9,615, 9,370 | 9,537, 7,686, 10,041 |
| Packets a lookup | | 44, 46, 46 | 39, 33, 33 |
| p50, ms | | 2.9, 3.3, 3.1 | 2.3, 2.1, 1.7 |
| p99, ms | | 7.3, 12.3, 8.5 | 205, 205, 204 |
| **Lookups per CPU-second** | | **178, 158, 162** | 157, 175, 210 |

The difference in the last row is within the noise. The same baseline gave 242 to 278 on a busy machine, so only figures taken
side by side can be compared. The later version's p99 on loopback is a regression, which [speed.md](speed.md) explains.

## Textbook S/Kademlia in the lab: 63a9bfe
The same core, at the last commit before any hardening. All runs are simulated, on each scenario's own seed. A lookup that fails
counts as waiting for ever.

| Scenario | Success | p50, p99 ms | Packets | Publishes saved | Violations |
|---|---|---|---|---|---|
| promise-1k | 35.2% | never | 80 | 92.5% | 593 lost |
| bad-night | 27.6% | never | 84 | 86.1% | 688 lost, 11 false_saved, 1 stale |
| short-lives | 99.96% | 2,069, 4,810 | 69 | 100% | 23 false_saved, 5 stale |
| spam | 26.5% | never | 91 | 92.4% | 1,950 lost |
| last-signer | 98.4%, and 90.3% for its targets | 3,620, never | 81 | 99.6% | 8 lost, 1 false_saved |
| homes | 8.2% | never | 120 | 99.7% | 48,677 lost, 22 false_saved |
| promise-50k | 20.1% | never | 103 | 91.7% | 31,320 lost, 7 false_saved, 1 stale |
| eclipse-tight | 20.5%, and 0% for its target | never | 104 | 98.4% | 12,688 lost, 3,796 stale |
| eclipse-region | 19.1%, and 0% for its target | never | 104 | 94.3% | 12,265 lost, 3,279 stale, 1 false_saved |
| eclipse-adaptive, which was still `region` | 19.0%, and 0% for its target | never | 104 | 94.6% | 12,631 lost, 3,982 stale, 1 false_saved |
| hot-key, with a fifth of the peers and of the load | 23.5%, and 1.6% for its target | never | 101 | 99.7% | 7,131 lost, 107 false_saved, 11 stale |
| long-day | 59.9% | 4,860, never | 77 | 100% | 1,343 false_saved, 123 stale, 11 lost |

Not one passes. Where Sybils `forge`, that alone explains most of the misses. In long-day they do not: there nothing repairs a
record whose owner has left, and the Sybils' share of tables grows to 38%.

hot-key as written has no verdict: it was stopped at 86 GiB, 22 s before its end. promise-50k takes 66 GiB, since Sybils outvote the truth about
peers' addresses, and the renewals that follow swamp [the simulator](simulator.md).

## The second baseline: 4aabb97
This node passed nearly all of its own lab, and a review then broke it with 20% Sybils. The lab has since learned those attacks. This
section records how the unchanged node fares in it.

**To run a comparison again, check out 1ea9b3a.** It has the new lab, and the node of 4aabb97: `git diff 4aabb97 1ea9b3a -- internal cmd/lanternway` is
empty. So does any later commit for which that holds. 4aabb97 itself cannot read the new scenarios.

### The new and stricter scenarios
All are simulated, in full and on their own seeds, one run each. A lookup that fails counts as waiting for ever. **Every one fails.**

    lanternway-lab sim scenarios/NAME.toml --out DIR
    lanternway-lab sim scenarios/worst-sybils.toml --out DIR --set 'attack.0.behave=["freeze"]' --set storm=0

| Scenario | Success | p50, p99 ms | Packets | Honest first | Publishes saved, p99 ms | Violations | Bounds met |
|---|---|---|---|---|---|---|---|
| worst-sybils, `freeze` alone | **11.1%** of 169,155 | never | 59 | 18.7% | **29.9%**, never | **351 lost** | 1 of 7 |
| worst-sybils, `bluff` alone | **31.8%** of 170,466 | never | 246 | 31.8% | 100%, 1,497 | **1,765 lost, 1 false_saved** | 3 of 7 |
| worst-sybils, `decoy` alone | **73.3%** of 170,578 | 503, never | 89 | 41.7% | 99.99%, 1,454 | **22 lost** | 3 of 7 |
| worst-sybils, all eight mixed | **78.1%** of 170,562 | 1,123, never | 113 | 93.5% | 100%, 3,562 | **4 lost** | 2 of 7 |
| buried, its target | **9.8%** of 54,253 | never | 64 | | | **1 lost** | 4 of 7 |
| buried, other keys | 100% of 17,145 | 541, 1,089 | 75 | 88.5% | 100%, 1,302 | | |
| replayers | **99.05%** of 1,176,325 | 252, 945 | 87 | 99.997% | 99.99%, 854 | **11,190 stale** | 3 of 4 |
| brownout, the whole run | 14.4% of 86,236 | never | 79 | 14.4% | 18.1%, never | **2,304 lost, 21 stale** | 1 of 5 |
| brownout, when it should have recovered | **2.5%** of 33,929 | never | 74 | | **15.7%**, never | of those, 2,304 and 15 | |
| doubling | 100% of 68,558 | 499, **3,117** | 91 | 100% | 100%, **13,093** | none | 3 of 7 |
| homes | 100% of 113,711 | 584, **1,941** | 82 | 100% | 100%, **4,226** | none | 5 of 8 |
| promise-50k | 100% of 285,231 | **530, 1,250** | 85 | 100% | 100%, **2,443** | none | 4 of 8 |

| Scenario | Not found: p50, p99 ms | A peer sends, B/s | of which upkeep | Busiest peer, packets/s | Core-minutes to run |
|---|---|---|---|---|---|
| worst-sybils, `freeze` alone | never | 2,646 | 1,934 | 955 | 86 |
| worst-sybils, `bluff` alone | never | 5,187 | 1,270 | 2,282 | 77 |
| worst-sybils, `decoy` alone | 612, 3,343 | 2,604 | 1,280 | 847 | 35 |
| worst-sybils, all eight mixed | 1,419, 4,096 | 3,041 | 1,475 | 765 | 44 |
| buried | 1,831, 2,809 | 2,565 | 755 | 909 | 8 |
| replayers | 628, 1,273 | 6,124 | 1,341 | 4,281 | 61 |
| brownout | never | 25,045 | 8,656 | 1,311 | 15 |
| doubling | 1,212, 2,794 | 7,314 | 6,656 | 1,151 | 57 |
| homes | 1,249, 2,696 | 3,251 | 2,027 | 1,331 | 38 |
| promise-50k | 1,055, 1,669 | 2,060 | 1,083 | 701 | 46 |

brownout ran at c112bfe. The others ran at b61b1f2, before the lab could stop a storm, which is the same as `--set storm=0`. buried gives the same figures at both.

- **`freeze` alone** counts as a storm. Without `storm=0` the run ends 20 s into its measured time, at 4.6 times the calm rate, with 45.8% of 11,918 lookups right, and blames the attackers' table traffic.
- **`decoy` and the mix** fail by burial: 45,469 and 37,322 lookups. It hits the popular keys, since with every key weighed alike success is 99.92% and 99.97%.
- **replayers was the surprise.** We expected about one stale answer in 177,000, as in finding 4 below, and it has one in 105. The cause is mostly the Sybils' fast links. Finding 4's own case
  goes from 1 stale answer to 653 with `--set attack.0.rtt=10ms` and no other change. We have not traced why; presumably a lookup has heard enough Sybils before any honest holder's reply arrives.
- **brownout** does not recover when its cause ends. Upkeep while starved is 1,853 B/s, against a bound of 1,500.
- **doubling, homes and promise-50k** break no promise, and miss only bounds on waiting and cost. In homes, 563 newcomers' lookups have a p50 of 4,076 ms and a p99 of 7,849, against a bound of 2,000.

### Quick cases, simulated and real
Each is `scenarios/promise-1k.toml` with `--set 'attack.0.behave=["freeze"]'` and so on. The simulated ones add `--set duration=1m --set storm=0`, and take about ten seconds (c112bfe).
The real ones use `lanternway-lab run`, and set `network.nodes=200`, `records.per_node=2`, `load.lookups_per_second=20`, and 40 s each for `setup`, `warmup` and `duration`. They ran on a busy
machine, with the attackers of b61b1f2 and no puzzle.

| Behaviour | Simulated: success | p50 ms | Lost | Real: success | p50 ms | Lost |
|---|---|---|---|---|---|---|
| `freeze` | 3.2% of 5,667 | never | 1,529 | 13.4% of 747 | never | 177 |
| `bluff` | 92.4% of 5,675 | 4,086 | 1 | 93.5% of 750 | 4,607 | 0 |
| `decoy` | 100% of 5,677 | 416 | 0 | 100% of 750 | 429 | 0 |

`decoy` buries nothing in networks this small, though in the simulated one 3% of answers begin with a decoy. A first `freeze` was late from the very start of the real run. It got only 3.8% of the places
in tables, and left 54% of lookups working, so it now answers in time until the warm-up begins.

### The review's findings, reproduced
[The results](results-first-core.md#within-the-20) describe the five findings. The review's own attackers are rough patches to 4aabb97 that are not in the repository. We ran them before writing ours. All runs are simulated.

| Finding | Case | The review had | We got |
|---|---|---|---|
| 1, late replies | its attacker, in a minute of promise-1k | 3 to 4%, 1,500 lost | 3.1%, 1,532 lost |
| 2, unproven claims | its attacker, in a minute of promise-1k | 93% | 92.5% |
| | the same in a minute of promise-50k, which we cut to a 2-minute warm-up and one record a node | 53% | 48.6%, 1,004 lost |
| 3, burial | `spam.toml --set warmup=2m --set duration=1m --set attack.1.lookups_per_second=100`, no patch | 7 to 14% | 13.8% |
| | its decoys, in that shortened promise-50k | 90% | 91.6% |
| | a spammer who makes the key look popular, in that minute of spam at its usual load | | 86.4% |
| 4, a stale answer | the scenario below, no patch | 1 in 176,719 | 1 in 176,719 |
| 5, overload | real `bad-night` on five machines of 2 cores | 0.4% | not run; brownout stands in for it |

The review's 12 tests of single nodes all fail too, as it said. Finding 4's scenario is:

```toml
seed = 31
warmup = "2m"
duration = "5m"
network = { nodes = 4000, loss = 0.01, blocked_pairs = 0.05, unreachable = 0.5 }
churn = { per_hour = 0.30, same_disk = 0.3 }
records = { per_node = 1 }
load = { lookups_per_second = 600, zipf = 0.0, absent = 0.02, updates_per_second = 40 }
attack = [{ kind = "sybil", share = 0.20, behave = ["replay"] }]
```

### Figures that were already published
These are from [the results](../docs/results.md), and were not measured again. Each ran at the commit named, shortly before 4aabb97, against the five older behaviours.

| | Success | p50, p99 ms | Packets | Publishes saved; p50, p99 ms |
|---|---|---|---|---|
| world, simulated (73e65ed; 68 minutes and 97 GiB) | 99.980% of 4,651,934 | 805, 1,897 | 158 | 99.982%; 1,522, 6,221 |
| promise-50k, simulated (95c5139) | 100% of 285,230 | 529, 1,255 | 85 | |
| promise-50k, real, on 250 machines (94ddd24) | 100% of 285,198 | 625, 1,479 | 100 | 1,123, 2,709 |

`make bench` gave 347, 311 and 280 lookups per CPU-second (796e90b, real). That figure depends on the machine, so compare it only with runs taken in turn on the same one.

The review ran `bench/` under the brief's conditions: 1,000 real nodes, cold, on a quiet machine, seeds 1 to 3, each system on cores of its own. **These figures were measured outside the
repository,** which has no raw rows for them. `make peers` makes the same comparison.

| | Found | First record: p50, p99 s | Settled: p50, p99 s | kB a lookup | CPU ms |
|---|---|---|---|---|---|
| Lanternway | 100% | 0.05, 0.12 | 0.35, 1.0 to 1.2 | 18 to 19 | 19 to 24 |
| libp2p | 99.2 to 100% | 0.35, 0.9 | 38 to 40, 57 to 60 | 513 to 550 | 296 to 392 |
| Mainline | 97.4 to 98.4% | 0.24, 2.8 to 3.2 | 2.8, 6.7 | 4.3 | 9 to 10 |

### The size of the code
Lines of Go, with comments and without tests.

| | 4aabb97 |
|---|---|
| All of `internal/` | 18,771 lines in 38 packages |
| The core: `peer` and its parts, down to `keeper`, `repair` and `limit` in that commit's ARCHITECTURE.md | 11,500 lines in 18 packages |
| The largest packages | `peer` 5,935, `api` 1,478, `lookup` 1,471 |
| The types with the most methods | `peer.Peer` 275, `table.Table` 63, `lookup.Walk` 59 |
| Lines in `internal/` with a condition of four terms or more | 73 |
