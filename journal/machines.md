# 200 peers on two cores

**Problem.** A run of 50,000 nodes has 250 machines of 2 cores, and can be afforded only two or three times. So we looked for what
would break there, on four such virtual machines with as many peers each. Their packets go through tunnels that use the same cores,
and the slowest of four needed nearly twice the CPU of the fastest. All figures are real unless marked, and each is from one run.

## What a machine carries
At 800 peers most pairs have met, and at 50,000 few have. So some runs used a build that remembers 64 shared keys and not 2,048.
With it, 4,500 packets a second took 46% of the best machine and 80% of the worst. The nodes had just over half of that and the lab
a seventh; the rest went to the tunnel and the host. Memory is no limit, at 1.5 GiB. Letting [timers be late](threads.md) saved a third
of the nodes' part. Past about 5,000 packets a second the worst machine was full, and the network [went down with it](overload.md).

## Joining costs more than the test
I had feared the 1.5 million first publishes, which are 0.9 million packets a machine. The joins are three times that. In the
simulator a join takes 7,900 packets at 800 peers. At 50,000 it takes about 5,500 at once, and then 19 a second while the peer
searches its 700 cells, one each second. The measured load is only about 1,000 packets a second a machine.

| Setup, for 800 peers | What happened |
|---|---|
| joins in 3 minutes, ever faster, as was the default | 13,000 packets a second, and collapse |
| joins in 5 minutes at a steady rate, then 21 publishes a second a machine | up to 96% CPU, and passed |
| with 64 keys: 6 minutes, then 24 a second | the worst machine was full, and collapse |
| with 64 keys: 6½ minutes, then 12 a second | up to 82% CPU, and passed |

Simulated with 6,250 peers and `joins = "12m"`, each 200 peers sent up to 4,300 packets a second, and 3,300, 2,300 and 700 in the
first, fifth and eighth minute after the last join. For 50,000 we reckon a sixth more. So gauntlet first gave the joins 15 minutes. It waits
4½, and saves 10 records a second on each machine. That is an estimate, with little to spare. Cheaper joins would shorten it most.

## Coming back
A machine that had lost power first started its 160 nodes together, each of which joins afresh. It filled at once, had not recovered
when the run ended eight minutes later, and in the end took the other three with it: 1,732 `lost` and 1 `stale`. Homes do not share
two cores, so the lab now has four nodes joining for each core. That makes the outage longer and the return gentler than if 4,000
homes got their power back in the same second, which only the simulator shows.

With that, the machine was back in 143 s at half of its CPU, and no lookup failed. The same run then broke down as its partition
healed. The slowest machine went from 1,000 packets a second to 7,000, filled, and never recovered, and the steps of load brought
down the rest: 1,299 `lost` and 4 `stale`. That is the [open fault](overload.md) in the node, and we have left the scenario as it is.

## The ceiling
Machines cannot tell each other that p99 has passed 5 s, and steps far beyond it would measure only a collapse. So each calls off
its own part of the remaining steps when over 5% of their lookups are that slow. They did so in both runs, but each network was
failing before its first step, so we have no ceiling yet.

## What was no trouble
| | |
|---|---|
| Deriving the full plan and raising the firewall, on 2 cores | 6 s and 550 MiB, then 55 MiB |
| Bootstrap peers | each peer draws its own, so by reckoning the first is named about 90 times |
| Connection tracking | our rules use none, and its table stayed empty |
| A history, with a collapse and its follow-ups | 425 to 590 KB a machine |

Four machines cannot show what tunnels to 249 others cost, nor how slow the slowest of 250 is.

## Four that passed, and twenty-five
With [the cures for overload](overload.md), four machines passed (497ecff), and twenty-five broke no promise (607a443).
[The results](results-first-core.md#on-real-machines) have the phases. Overload now ends when the load does: in the half minute after the last step, p99 was 860 ms.

A packet costs more as the network grows, since more peers are strangers and each machine has more tunnels. The steady load took 15% of a
machine among four, and 28% among twenty-five. Machines that came back from the power cut were nearly full for three minutes, and that
missed the bound on `power-back`. Among 250 both will be worse, so joins and packets have to be cheaper before that run is paid for.

## Before 250
Four machines took 520 joins in 75 s, with 64 keys, at 9,000 packets a second each. A packet cost 160 µs: 77 in the nodes, 20 in the lab,
27 in the tunnel's process and the rest in the kernel. The twenty-five had needed over twice that, so hosts differ more than our builds do.

| Builds in turn, the mean of four machines | µs a packet | As a multiple of the tunnel's |
|---|---|---|
| before, twice | 160, 159 | 5.9, 5.8 |
| [cheaper nodes](speed.md#letting-the-monitor-sleep), **under `SCHED_BATCH`** | 154 | 5.6 |
| and the delay queue tended every 4.3 ms | 153 | 5.5 |
| the same without `SCHED_BATCH` | 160 | 5.7 |
| every 9.7 ms | 142 | 5.4 |
| every 9.6 ms while it is busy, twice | 167, 162 | 5.6, 5.6 |

The hosts drifted by as much as we gained, so the last column takes the tunnel, which we did not change, for a yardstick. By it a machine
is about 5% cheaper. I expected much of letting packets go in bursts. It showed no sure gain and makes them late, so it was left out.
One try found a trap: with a queue tended every 4 ms, in step with the kernel's tick, machines with the same load read from 15% to 58%.
The usual millisecond divides that tick too, so it is now 1.07.

**The joins need longer.** We simulated the first 9 minutes of 50,000 joins in 15. A machine's 200 peers sent 2,000 packets a second at
2½ minutes, 3,000 at 5 and 4,150 at 9, which points to 5,200 at the end. That filled a machine among the twenty-five, whose own joins
had peaked at about 3,400. By reckoning, 24 minutes bring it down to 3,300. Joins now also go round the machines in turn, and the
busiest sent only a tenth more than the mean. But one newcomer among 22,000 sent 2,400 to 5,000 packets a second for 40 s, and we do not know why.

Judging twenty-five histories takes 4 s on one core and 190 MiB. Each machine hosts 40 of the eclipse's IDs.

## Two hundred and fifty
Twenty-five went first again (64eeb47), with the joins in 14 minutes, and met every bound. `power-back` now had a p99 of 1.0 s, and the ceiling had gone from 878 lookups a second to 1,573.
The simulator grew 50,000 peers by joins too, with no violation.

**We took three cores a machine, and not two.** There was money for one run. Among the twenty-five the busiest machine had been at 83% in the partition, and
a lookup among 50,000 takes half as many packets again. Two cores would have cost about 600 core-hours and three did cost 878. In the event the busiest machine
averaged 75% of three cores while the first records were saved, so on two it would have been full. Starting 250 machines took 9 minutes where we had allowed 4, so the setup was cut to
33 minutes, with the joins in 19½.

[It passed](results-first-core.md#50000-real-nodes) (94ddd24). A packet cost about 330 µs of a machine, and the nodes had a third of that.

**Wrong guess:** that the eclipse would have shown its worst within its phase. Its IDs arrived at 5m10s, and were all 8 of the target's signers two minutes later. But the target's lookups
took 104 packets then, and about 120 by the end. Probably most tables had yet to search that cell again, so this run says less about a siege of hours than the simulated ones do.

## The second core
Everything above is about the first core. These figures are real unless marked, and each is from one run.

**An eclipse under the puzzle.** A run with an eclipse used to have no puzzle, since its IDs choose their positions. We could have given the node a puzzle that costs as much and
fixes no position, but that is an option in the product for the lab's sake. So the lab really mints them, at difficulty 0. 10,000 IDs among a key's 20 closest honest members took
11 million tries and 39 core-minutes. To have them all closer than the closest would take about 40 times as long, so gauntlet's shape is now `region`. By arithmetic, about 500 of its IDs are still closer than any honest member.

**Joins take few packets, and many checks.** I first gave them 8 minutes. But a peer checks the work and the signature of everyone whom it lists. Four machines cannot show that, with 600
members in all, so we ran 160 nodes among 9,040 Sybils on one machine of 8 cores.

| 160 nodes with lists of 9,000 | The nodes' processor time |
|---|---|
| joining | about 490 s, or 0.34 ms for each member listed; half is Argon2id, an eighth signatures and a sixth the collector |
| restarting at once, from their disks | 32 s in the first 10 s, and 22 more in the next 30 |

As a network grows to 50,000 its zones split twice, so a peer checks about 13,000 members. That is 720 core-seconds a machine, and half as fast again at the peak as on average. With joins in 14 minutes
we reckon on 1.7 cores at the peak, packets included, and on nearly 3 where a host is slow. The eclipse's arrival is 400,000 more checks on each machine, or 135 core-seconds, and has not been tried.

**Four machines of 3 cores** [broke no promise](../docs/runs/gauntlet-4-machines.txt), and met 15 of the 18 bounds. The first phase missed its p50 (526 ms), its p99 (961 ms) and its success (one lookup of 4,487). That run had
[two faults](overload.md#real-processes) that were mended afterwards, which lengthen waits and leave a lookup hanging, and it has not been repeated. A machine that lost power started its 156 nodes at once, and nearly all its members served again in 30 s.
The last step was 470 lookups a second, or 39 for each core, at 68% of the cores and a p99 of 1.1 s. Most peers there had met before, so 50,000 will carry less.
From the eclipse's arrival on, the machines sent four times as many packets, mostly for repair. We have not traced that. Its 160 IDs crowd a far larger share of the keys than 10,000 do among 50,000.
