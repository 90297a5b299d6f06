# The first core's results

**This page is about code that is gone.** It is the results page as it stood at 4aabb97 and just after. [docs/results.md](../docs/results.md) has the present figures.

## Where a promise is still broken

No run has returned a forged or expired record, or gone back to a lower number. The other promises can be broken, and all the cases below are open.
*Sybils* are fake peers that one attacker runs. The promises are meant to hold while they are 20% of all peers.

### Within the 20%

A review of 4aabb97 wrote attackers from the source, and found these five. [The baseline](baseline.md#the-second-baseline-4aabb97) has the commands and all
the figures, and [attackers.md](../docs/attackers.md) describes the attacks.

1. **Late replies stop a node.** A node takes many late replies as a sign that its own link is congested, and stops its lookups until that ends. But
   attackers decide how many of the replies are theirs. With the behaviour `freeze`, 3% of lookups succeed among 1,000 simulated peers, and 1,500 saved records cannot be
   found for a minute or more. Among the 50,000 of `worst-sybils`, 11% succeed. A single contact can do this to one node, by sending 2 kB a second.
2. **Unproven claims keep a lookup waiting.** A peer may say that it holds a record without sending it, and the reader waits for each such peer in turn. With `bluff`,
   92% of lookups succeed among 1,000 simulated peers, about half among 50,000, and 32% in `worst-sybils`, whose Sybils have fast links. The rest time out.
3. **False providers bury the real one.** A lookup returns a page of 20 providers. Caches order that page by the owners' keys and holders by the records' dates, and an attacker
   chooses both. Once a spammed key is popular enough to be cached, its real provider is on 7 to 14% of first pages (simulated). Attackers can make a key popular
   themselves. If Sybils sign a record for whatever key is asked for (`decoy`), other popular keys are buried too, and 73% of the lookups in `worst-sybils` succeed.
4. **Old versions are returned on a calm network.** One simulated lookup in 176,719 returned a version that had been replaced three minutes earlier, where half of the homes were
   behind a NAT. Those homes cannot serve, so Sybils are a third of the peers that do, while a lookup decides when to stop as if they were a fifth. That is the probable cause.
   If the Sybils also have fast links it is far more common: one lookup in 105 in `replayers`. Other outdated
   answers have been seen on real processes, and for popular keys with many providers, and have not been traced.
5. **Overload feeds itself.** A failed request causes more requests. In a real `bad-night` on five machines of 2 cores, the joins filled the cores, renewals then sent 16 kB a second from each peer, and
   0.4% of lookups succeeded. The cores were still full after the load had ended. The lab's own repeats of failed lookups added to that. In `make peers` on a busy host, 42% and 78% of lookups
   succeeded, where libp2p had 97% and 99%. These runs were the review's, and have not been repeated. The simulated `brownout` shows the same: from a minute
   after the machines are fast enough again, 2.5% of lookups succeed.

The scenarios `worst-sybils`, `buried`, `replayers` and `brownout` show these cases, and all four fail. `doubling`, `homes` and `promise-50k` break no promise, and miss bounds on waiting or cost.

### Other open cases

| Case | What happens | More |
|---|---|---|
| 10,000 IDs spread so thinly that nothing shows them, besides the 20% | `eclipse-adaptive` **fails**: on three seeds, 21, 36 and 21 of its target's 6,000 lookups were stale (38dafd4). An earlier build also had 1 `false_saved` (c63d8f6). | [the creep](shadows.md#what-is-left-the-creep) |
| Sybils who are most of what an outage has left, or all that a newcomer knows | Stale answers and false receipts, above all if they never forge. **`make soak` fails**: see [below](#the-soak). | [soak](soak.md) |
| An update's last signer restarts, and can reach no other server | It never catches up, so it says nothing, and a reader who can reach it gets the others' old version. | [soak](soak.md#a-last-signer-that-has-fallen-behind) |
| Most peers coming back or joining at once | No wrong answer has been seen. But where a network doubles in 30 s, upkeep averages 12 to 17 kB/s a peer over the run, and under heavy loss up to 29 until the loss ends. | [seed 242](soak.md#a-second-reading-and-577-fresh-seeds) |
| A walk that meets only Sybils, by chance | One of 130,000 publishes in `long-day` was `false_saved` (94ddd24). Publishers now ask more, which in a model makes that over ten times rarer, and not impossible. | [settling](settling.md#a-publisher-hears-thirteen) |
| Machines overloaded for minutes | Real `bad-night` on five machines of 2 cores failed on all three seeds (40fcb5c): under 50% success, 2 to 9 stale, 2 to 6 `false_saved`. Two causes have been mended since, and it still fails: see case 5 above. | [overload](overload.md) |

## What the figures below leave out

All of them were measured up to 4aabb97, under conditions that are kinder than a real community's.

- **The attackers were simpler.** None used `bluff`, `decoy` or `freeze`, and they were no closer to their victims than honest peers are.
- **The checker could not see burial.** It counted an attacker's record as something found, so a buried record was never reported as lost.
- **No run paid for the identity puzzle,** not even on 250 machines. Checking other peers' work is two fifths of the processor time of a lookup among strangers. In the simulator all computing is free.
- **No home was slow.** Delays were drawn for each pair of peers. Giving the same delays to peers took one run's p99 from 796 to 1,170 ms.
- **Most runs have no NATs and no newcomers.** In `homes`, which has both, the p99 is 2 s. For a peer that has only just started it is 7.8 s there; the review measured 3.6 s.
- **The waits are for records that exist.** "Not found" takes about 1 s at the median.
- **Simulated networks start settled** unless it says "grown": the simulator fills in their routing tables and places their records. That includes `world`, which has one record a node instead of 30.
- **The lab paced the restarts** after the power cut on 250 machines, so that each machine had only a few nodes joining at once.
- **The bounds were looser.** `promise-50k`, `homes`, `world` and `gauntlet` now have stricter ones, which the figures below miss.

## Scenarios

All have 20% Sybils, and met the `[expect]` of their day unless it says otherwise. Where three figures are given, they are for the scenario's own
seed, 101 and 102. Each can be run again with `lanternway-lab sim scenarios/NAME.toml --out DIR`, or `run` for real processes.
All ran on one machine with 32 cores.
[The baseline](baseline.md) has textbook S/Kademlia on the same files.

| Scenario | How | Commit | Worst success | p50 ms | p99 ms | Packets a lookup |
|---|---|---|---|---|---|---|
| promise-1k | real | 75ecc30 | 100% of 16,996 | 272, 318, 281 | 626, 841, 661 | 40, 45, 42 |
| promise-1k | simulated | 38dafd4 | 100% of 17,002 | 262, 265, 271 | 575, 604, 638 | 37, 39, 40 |
| promise-1k, grown by joins | simulated | 75ecc30 | 100% of 16,998 | 265, 266, 268 | 645, 635, 643 | 40, 41, 42 |
| promise-50k | simulated | 38dafd4 | 100% of 284,946 | 585, 589, 582 | 1,401, 1,390, 1,384 | 99, 99, 99 |
| promise-50k, with the wider table | simulated | 95c5139 | 100% of 285,230 | 529 | 1,255 | 85 |
| homes | simulated | 38dafd4 | 100% of 113,574 | 592, 596, 587 | 1,977, 1,862, 1,917 | 83, 83, 82 |
| long-day | simulated | 38dafd4 | 100% of 101,835 | 354, 362, 358 | 802, 831, 837 | 55, 57, 56 |
| bad-night | real | 38dafd4 | 99.979% of 34,142 | 325, 325, 313 | 3,314, 3,680, 3,414 | 56, 57, 56 |
| bad-night | simulated | 38dafd4 | 99.994% of 34,157 | 314, 312, 302 | 3,230, 3,376, 3,134 | 56, 55, 55 |
| short-lives | simulated | 38dafd4 | 100% of 62,456 | 270, 289, 286 | 689, 761, 748 | 52, 56, 55 |
| spam | simulated | 38dafd4 | 100% of 28,462 | 356, 392, 350 | 850, 965, 814 | 63, 66, 61 |
| last-signer | simulated | 38dafd4 | 99.972% of 28,180 | 447, 455, 456 | 3,081, 3,018, 3,066 | 82, 84, 85 |
| mass-failure: **upkeep is 1,237 B/s, over its bound of 1,200** | simulated | 38dafd4 | 100% of 8,986 | 341 | 2,530 | 50 |
| long-partition, **misses three bounds** and breaks no promise | simulated | 38dafd4 | 99.64% of 19,357 | 302 | 2,252 | 45 |
| hot-key, its target: **the busiest peer has 1,047 packets a second, over its bound of 1,000** | simulated | 796e90b | 99.998% of 293,936 | 795 | 2,048 | 64 |
| eclipse-tight, its target | simulated | 38dafd4 | 100% of 5,963 | 645, 627, 642 | 1,572, 1,451, 1,405 | 127, 118, 119 |
| eclipse-1k, its target | real | 38dafd4 | 100% of 3,565 | 272 | 556 | 36 |
| eclipse-region, its target | simulated | 38dafd4 | 100% of 5,977 | 1,238, 1,258, 1,004 | 2,437, 2,402, 2,199 | 227, 234, 188 |
| eclipse-adaptive, its target: **21, 36 and 21 stale** | simulated | 38dafd4 | 99.38% of 5,963 | 594, 528, 574 | 1,378, 1,400, 1,369 | 184, 138, 148 |

long-day's repair takes 137, 140 and 141 B/s a peer. [The floor](repair.md) is 13.4, and the Kademlia paper's republishing took 415 (2a66ab4).
All 70 of long-partition's failed lookups were made during its two hours apart. From 60 s after the healing, all of about 12,000 were right.
mass-failure went over its bound when [cells came to be searched again](soak.md#a-table-that-a-partition-left-to-sybils) after an outage.
eclipse-1k's upkeep was 831 B/s on a quiet machine. Twice on a full one it missed its bound of 1,500, with 2,211 and 5,397, and found the target every time.

At 75ecc30, simulated promise-1k was within 9% of the real runs on seeds 11 and 102. The real run on 101 was starved by its host, and its p99 is 34% higher;
run once more on a quiet machine (c1b737a) it gave 272 ms, 656 ms and 40 packets, which is within 5%. Started settled the simulator is within 10% of one that grew by joins, though only just: on its
own seed the grown one takes 9.9% more packets.

### Two million peers

**`world` breaks no promise, and met the 6 bounds of its day** (73e65ed, one run). It took 68 minutes and 97 GiB. The run before it missed two, and [the journal](world.md) has the cures.

| | Success | p50, p99 ms | Packets |
|---|---|---|---|
| lookups | 99.980% of 4,651,934 | 805, 1,897 | 158, against a bound of 160 |
| of absent keys | 99.973% of 245,233 | 1,183, 2,042 | 200 |
| publishes | 99.982% of 167,742 | 1,522, 6,221 | 233 |

It has one record a node and lasts two minutes. `docs/figures/sweep sizes` runs it at each size:

![](../docs/figures/sizes-p50.svg) ![](../docs/figures/sizes-p99.svg)
![](../docs/figures/sizes-packets.svg) ![](../docs/figures/sizes-upkeep.svg)

### The soak

**Of seeds 1 to 1,000, one broke a promise, and so did one kept seed** (38dafd4).

| Seed | Peers | Broke | Why |
|---|---|---|---|
| 793 | 102 | 1 `stale` | as traced on an earlier build, a newcomer could reach only Sybils |
| 10277, a kept seed | 59 | 2 `stale` | two honest servers are left, and they are blocked from each other |

The other 93 kept seeds pass, one of them (939) by luck. Of the 19 in `lab/soak/testdata/unsolved`, 8 fail. Every change deals the seeds afresh: c63d8f6 failed
four of the same thousand, and 94ddd24 two of about 900.

### The audit

`make audit` passed on seeds 5, 22, 23 and 24, with about 41,500 calls each (94ddd24, real). The round before had failed on 5 and 22, without a wrong answer.
[The journal](audit.md) has what it found.

### Each behaviour alone

promise-50k at c1b737a (`stall` at 75ecc30), with `--set 'attack.0.behave=["forge"]'` and so on. None broke a promise. `forge` and
`stall` miss the bounds on waiting that the scenario sets for the mix.

| Behaviour | Success | p50, p99 ms | Packets a lookup |
|---|---|---|---|
| `misroute` | 100% of 285,228 | 513, 1,219 | 100 |
| `withhold` | 100% of 285,231 | 459, 1,015 | 90 |
| `replay` | 100% of 285,231 | 447, 1,014 | 88 |
| `forge` | 99.996% of 285,221 | 801, 2,404 | 124 |
| `stall` | 100% of 285,221 | 815, 2,103 | 103 |

### More liars, and more blocked pairs

A minute of promise-50k at 10,000 peers, simulated; 75ecc30 beside 63a9bfe. `docs/figures/sweep liars` makes them. A line ends where
more than 1% of lookups fail. Lanternway missed no lookup at any point, of 17,000 at each.

![](../docs/figures/sybils-success.svg) ![](../docs/figures/sybils-p99.svg)
![](../docs/figures/blocked-success.svg) ![](../docs/figures/blocked-p99.svg)

### Eclipses, from 10 IDs to 10,000

About 590 lookups of the target at each point, simulated among 10,000 peers, or 50,000 for `adaptive`. Lanternway is 94ddd24, the closest 20 are 63a9bfe, and the whole
radius is df00ff6. `docs/figures/sweep eclipses` makes them. Where a line is hidden, it is at 100% too.

![](../docs/figures/tight-success.svg) ![](../docs/figures/tight-packets.svg)
![](../docs/figures/region-success.svg) ![](../docs/figures/region-packets.svg)
![](../docs/figures/adaptive-success.svg) ![](../docs/figures/adaptive-packets.svg)

Lanternway missed only under `adaptive`: 1 lookup at 100 IDs and 3 at 10,000. There the whole radius missed 1, for 499 packets against 148. `region` comes after the
publish, and these runs end before an update, so the closest 20 survive it. [The threat model](../docs/threat-model.md#what-is-probable) has the attacker's other tactics.

### Floods

Under seven floods of about 300,000 requests a second from one address, a real node served at least 99.66% of others, and peaked at 54 MiB
(`make floods`, c1b737a, one run on a busy machine). The commit before served 98.6% under the first, and [failed](security.md#floods).
It needs spare cores: held to three with the flooder and 23 other nodes, it **fails** the last three floods.

### Speed

`make bench` gives 347, 311 and 280 lookups per CPU-second (796e90b), against the baseline's 152, 145 and 167 (23b45f9), taken in turn on a
machine of 32 cores with a busy host. That is 2.05 times by the medians, and 1.7 for our worst run against its best. At 96073e3 it was 2.2 times on a quiet host, and 1.86 on 3 busy cores. The baseline has the shorter tail there, since it rations nobody.
[The journal](speed.md) has that, and the floor.

## On real machines

All are virtual, and their packets go through tunnels that use the same cores. Their speeds differ by up to two times. [machines.md](../docs/machines.md) has the commands.

### 50,000 real nodes

**`gauntlet` breaks no promise, and met all 18 bounds of its day** (94ddd24, one run): 40,000 node processes and 10,000 Sybil IDs on 250 machines of 3 cores, at an MTU of 1,500,
with 1.5 million records. Its first phase is `promise-50k`. Of 2.3 million lookups none was forged, expired, rolled back or stale, and no saved record was lost.

| Phase | Success | p50, p99 ms | A machine's CPU: all, nodes, lab | The busiest |
|---|---|---|---|---|
| joins | | | 37%, 12%, 6% | 59% |
| **promise**, 1,000 lookups a second | 100% of 285,198 | **625, 1,479** | 22%, 5%, 4% | 55% |
| an eclipse of 10,000 IDs: its target | 100% of 1,694 | 642, 1,465 | 22%, 5%, 4% | 47% |
| 25 machines lose power | 100% of 52,154 | 741, 2,055 | 30%, 8%, 5% | 75% |
| their nodes restart | 99.997% of 137,652 | 681, 1,682 | 34%, 9%, 5% | 72% |
| they are back | 99.996% of 95,239 | 653, 1,594 | 28%, 8%, 5% | 63% |
| 30% are cut off | 98.89% of 47,768 | 1,910, never | 39%, 13%, 6% | 71% |
| the minute after the healing | 99.998% of 57,352 | 651, 1,586 | 43%, 15%, 6% | 76% |
| 6,560 lookups a second | 100% of 124,460 | 655, 1,615 | 49%, 17%, 7% | 86% |
| 12,089 | 100% of 229,524 | 663, 1,692 | 67%, 25%, 9% | 95% |
| **15,925** | 99.98% of 302,476 | 766, 3,067 | 81%, 30%, 10% | 96% |
| 22,000, called off midway | 99.04% of 250,507 | 2,015, 10,994 | 69%, 24%, 8% | 93% |
| after the steps | 100% of 28,571 | 619, 1,500 | 30%, 8%, 5% | 75% |

**The ceiling is 15,925 lookups a second,** or 16 times these nodes' share of the full load. The machines' cores set it: the busiest were full, and their delay queues ran
half a second late. The nodes had 30 of the 81%, and the kernel and the tunnels half. The power was cut under the brief's peak load, and not at that ceiling.
The eclipse stayed to the end, and all 8 receipts for its target were the attacker's from two minutes on. A node had 8.9 MiB to itself.

| `promise-50k` | p50 ms | p99 ms | Packets | Publishes: p50, p99 ms |
|---|---|---|---|---|
| real | 625 | 1,479 | 100 | 1,123, 2,709 |
| simulated, grown by joins, one minute (5056f4e) | 585 | 1,416 | 100 | 1,092, 2,532 |

So the simulator is within 7%. It grew in the scenario's 39 minutes.

On machines of 2 cores `gauntlet` passed on 4 (497ecff), and on 25 with a ceiling of 1,573 (64eeb47). [The journal](machines.md) has the earlier runs, which failed.

### Power cuts

**They lose nothing that was signed for.** Each cut took a whole network of 24 busy nodes on 2 cores, and dropped its unsynced writes.
Every store was read before any node started again. [The journal](store.md#real-power-cuts-with-whole-nodes) has the limits.

| Node | Cuts | Cuts that lost something | Receipts lost |
|---|---|---|---|
| 03a6af5 | 56 | 0 | 0 of 1,673,000 |
| c20ff75 | 34 | 0 | 0 of 900,056 |
| control: no sync | 19 | 19 | 217,821 |
| control: signs just before it syncs | 28 | 8 | 55 |
