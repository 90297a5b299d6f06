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
A grown network also spends more on upkeep in its first minutes, 421 against 238 B/s.

An oracle cannot say where a record ends up when eclipse IDs surround it, or whether it is saved at all. Those records are really
published, just before the warm-up.

## Where it stands

| Run | Packets | Wall | Peak memory |
|---|---|---|---|
| promise-50k as written, hardened core | 137 million | 3 min | 17.6 GiB |
| long-day, textbook core | 113 million | 4 min | 1.0 GiB |
| promise-50k, Sybils that withhold, replay and stall | 53 million | 2 min | 14.4 GiB |
| a fifth of world, the same Sybils, `GOMEMLIMIT=24GiB` | 168 million | 9 min | 23.9 GiB, 16.6 of it live |
| promise-50k as written, `GOMEMLIMIT=24GiB` | | stopped after 10 min, at 8.5 of its 10 | 23 GiB |

The last row is a miss of the first core. Sybils that captured a walk also outvoted the truth about a peer's address, each change
republished all its records, and the walks of those renewals held 11 GiB. An earlier core, which was easier to fool, reached 65 GiB before it
was killed by hand. That is why a run now stops itself at a limit.

The whole of world has not been run, and no part of it with the hardened core. Five times that fifth is 83 GiB live, too near its 100 GiB. Tables are half of it, walks in
progress a quarter, and the simulator's memory of recent addresses 8%.
