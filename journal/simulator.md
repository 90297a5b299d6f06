# The simulator

**Problem.** The brief's failures show only at scale, and hardening against them takes hundreds of runs. So the simulator has
to run the node's own core at 50,000 peers in minutes, and repeat a failure exactly. Every figure here is of a simulated network
with the first, textbook core, unless it says otherwise. The machine had 32 cores and was always busy with other work: identical runs differed by up to
2.5 times in wall time and by a quarter in CPU time.

## Running peers side by side

No packet arrives sooner than the least link delay, so within a window of that length shards of peers are independent. A
log-normal delay has no least value, so the fastest 0.5% of pairs are all given the same one: 10 ms by default. Events are ordered
by time, sender and the sender's own count, which no race can change. Optimistic execution was not tried, since it needs a core
that can be rolled back.

One core takes 65 s for promise-1k's 4.2 million packets. Eight took 13 s. Two rules for how many cores to use were built:

| Rule | promise-1k, wall s | 30 minutes of long-day, wall s | and CPU s |
|---|---|---|---|
| a core for each 6 events in a window | 15.3, 25.9, 17.2 | 14.8, 12.1, 12.1 | 57, 52, 52 |
| add or drop cores by how long the first waits for the rest | 17.1, 27.3, 18.7 | 13.8, 10.8, 10.8 | 76, 69, 70 |

Each pair ran at the same moment. I expected the second to win clearly on a busy machine, and it did not. It stays because it
assumes nothing about what an event costs, which will change with the core. Its thresholds were lowered afterwards, to spin less.

## Memory is the cost

A packet costs 10 to 15 µs, several times my guess. In promise-50k's profile the core is about 60% of the CPU time, the collector
10%, spinning 12%, and the simulator's own queues, links and meters about 5%. The core's hottest lines are first touches of a
peer's state. So the gains were in the heap (20,000 peers, 7.9 million packets, 16 cores, two runs each):

| Heap | CPU s | Peak GiB |
|---|---|---|
| Go's defaults | 225, 247 | 4.1 |
| `GOGC=200` | 199, 236 | 6.3 |
| and huge pages | 160, 176 | 6.5 |

With the hardened core, `GOGC=200` took promise-50k to 20.3 GiB, just over its target, so the setting is 150.

Only peers that the plan will restart keep their disk's writes, and a settled peer's first state is derived again when it restarts.

## Starting settled

promise-1k, started settled and grown by joins:

| | Success | p50, p99 ms | Packets a lookup | Table entries | Sybils in tables |
|---|---|---|---|---|---|
| no attackers, settled | 99.98% | 1,806, 4,434 | 65 | 128 | |
| no attackers, grown | 99.88% | 1,834, 4,524 | 66 | 127 | |
| its Sybils, settled, two seeds | 35%, 34% | never | 80, 80 | 129 | 20.1%, 20.0% |
| its Sybils, grown, two seeds | 26%, 26% | never | 86, 86 | 129 | 28.6%, 27.8% |

They agree within 3% without attackers. With them they do not: Kademlia's table admits whoever comes first, Sybils hurry, and a
settled table has seen no hurrying. A settled start flatters such a table, so compare the two again whenever the table changes.
With [the table of cells](table.md) they agree within 9% in p50, p99 and packets, on three seeds.
[Spans](shadows.md) then parted them again, by 32% in p99 and 27% in packets. That was the node's fault, and only the comparison
showed it: a span lengthens slowly, so a table that has searched twice finds all its spans short (6.7 shares against 7.7), and took
every region for dense. It now compares a region with the rest of itself, and they agree within 9.9% on three seeds (75ecc30).
A grown network also spends more on upkeep in its first minutes, 421 against 238 B/s.

An oracle cannot say where a record ends up when eclipse IDs surround it, or whether it is saved at all. Those records are really
published, just before the warm-up.

## Where it stands

| Run | Packets | Wall | Peak memory |
|---|---|---|---|
| promise-50k as written (c1b737a), on 12 cores of the busy machine | | 5 min 40 s | 16.3 GiB; up to 17.9 on 4 cores |
| long-day (75ecc30), on 14 | | 16 min 36 s; 21 min on 6 | 3.6 GiB |
| long-day, textbook core | 113 million | 4 min | 1.0 GiB |
| promise-50k, Sybils that withhold, replay and stall | 53 million | 2 min | 14.4 GiB |
| a fifth of world, the same Sybils, `GOMEMLIMIT=24GiB` | 168 million | 9 min | 23.9 GiB, 16.6 of it live |
| promise-50k as written, `GOMEMLIMIT=24GiB` | | stopped after 10 min, at 8.5 of its 10 | 23 GiB |

The last row is a miss of the first core. Sybils that captured a walk also outvoted the truth about a peer's address, each change
republished all its records, and the walks of those renewals held 11 GiB. An earlier core, which was easier to fool, reached 65 GiB before it
was killed by hand. That is why a run now stops itself at a limit.

## Cheaper, with the same histories

Measured at 50,000 peers, world with the hardened core came to about 96 GiB live, which leaves the collector no room in 100. So the core
and the simulator were trimmed, and after each batch of changes promise-1k, bad-night and a short promise-50k had to give the same history, byte for byte.
These are single runs on one core of the busy machine, and repeats differed by up to a tenth. They leave out the last two changes below.

| Run | CPU s before | after | Peak GiB before | after |
|---|---|---|---|---|
| promise-1k | 16 | 13 | 0.42 | 0.38 |
| bad-night | 101 | 86 | 0.83 | 0.67 |
| promise-50k, scale 0.1 | 175 | 152 | 2.27 | 2.05 |
| long-day, scale 0.33, 30 minutes | 51 | 43 | 0.67 | 0.63 |
| eclipse-adaptive, scale 0.1, 100 s | 130 | 89 | 2.34 | 1.71 |
| world, scale 0.025, 60 s, after the first batch | 277 | 226 | 6.4 | 5.2 |

The profile is flat: no line has 4%, and most hot lines wait for memory. The time came in many pieces of 1 to 5%, such as settling a table
in linear time, a median without a sort, and timers that are ordered without being visited. The memory came in fewer:
- Nearly every walk asks some silent peer, and that request kept the whole walk alive for 3 s. Letting go took candidates from 260 to 64 MiB at 50,000 peers.
- Each bucket was an allocation just over a size class. One for all cells took tables from 664 to 598 MiB.
- Stores and lists of neighbours doubled when they grew by one.
- A meter's entry went from 8 bytes to 6, and a search that finds the same peer again keeps the contact that the table had.

I expected 5 to 10% from a profile-guided build. It gave nothing (44.7 against 44.5 s, and 48.4 against 48.7), so there is none.

## Towards world

A twentieth of world was run in a twentieth of 94 GiB, before those last two changes, and stopped by hand at 132 of its 150 s. It then had 3.8 GiB live: tables 39%,
meters 15%, the peers' fixed state 10%, stores 7% and walks 4%. It had taken 53 core-minutes, and half of them went to the collector, which by the end
had almost no room. The heap gets only about 87% of `GOMEMLIMIT`, and the process peaked at 95% of it.
After them, a fortieth ran to its end and passed within `GOMEMLIMIT=2500MiB`, in 20 core-minutes, with 1.8 GiB live and a peak of 2.3.

At the full 2 million, the plan, the first records and the history's first lines take 35 s of one core and 1.8 GiB, and settling takes 0.85 ms a peer, on all cores.
From these, and tables of 832 cells, the whole should have about 78 GiB live, and take 900 to 1,100 core-minutes with `GOMEMLIMIT=100GiB`.
That was an extrapolation, and [too hopeful](world.md#memory).
