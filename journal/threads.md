# How many threads a node gets

**Problem.** Go schedules on every core by default. A node's protocol runs one step at a time and mostly sleeps, so each
datagram may wake a second thread that looks for work and finds none. A lab also puts 200 nodes on one machine.

**Options.** `GOMAXPROCS=N make bench`, real processes, three runs each, in turn. The machine had 32 cores and was busy
with other work, so trust the order more than the figures.

| GOMAXPROCS | Lookups per CPU-second | Private MiB with 600 records |
|---|---|---|
| 32, the default there | 187, 201, 209 | 7.3 |
| 2 | 236, 243, 254 | 6.5 |
| 1 | 275, 275, 275 | 5.8 to 6.0 |

**Choice.** `lanternway node` mints on every core and then drops to one, unless `GOMAXPROCS` is set. The Go package leaves
the runtime alone, since that belongs to the program around it.

**Cost.** The API and the protocol share a core, so a node cannot serve more than one core's worth. That is far more than a
peer's share of the network's load. Writes to disk still run beside both, since a system call does not hold the core.

## Letting timers be late

A machine with 160 nodes switched threads four or five times for each datagram. A datagram wakes the runtime's monitor thread as
well as the reader, and the monitor then naps 20 µs at a time. On a virtual machine each nap is dear. The runtime has no setting
for this, but Linux has timer slack. We changed it on running nodes, on four 2-core virtual machines, while the first records were
being saved. The figures are the share of a machine that its nodes took just before and just after, once each.

| Change | Before | After |
|---|---|---|
| none | 40% | 39% |
| slack of 0.5 ms | 34% | 28% |
| slack of 2 ms | 35% | 23% |
| `SCHED_BATCH` taken off again | 32% | 33% |

`make bench` on 3 cores of a busy machine, four times each in turn, gave 311, 276, 335 and 313 lookups per CPU-second without it,
and 372, 422, 427 and 436 with 2 ms. So `lanternway node` takes 2 ms on Linux. Its timers may be that late, which is little beside
a round trip. I took the benchmark's p99 of 205 ms for a cost of this, but about one lookup in a hundred [pauses](speed.md)
with either build, and the p99 falls on one side of them or the other.

## How soon it collects garbage

`GOGC=N make bench`, real processes on 6 cores, in turn. Other work loaded the machine, so the CPU figures are rough.

| GOGC | Lookups per CPU-second | Private MiB with 1,850 records | Under a flood |
|---|---|---|---|
| 100, Go's default | 393, 354, 308, 316 | 7.9, 7.9 | 10.0, 9.7 |
| 50 | 367, 275, 278, 272 | 6.2, 6.3 | 8.0, 7.9 |
| 25 | 334, 338 | 6.2, 6.1 | 7.5, 7.5 |

I first took 50 for every node. But an eighth fewer lookups is too much to pay for 1.7 MiB, so `lanternway node` takes it only
while its live heap is above 4 MiB, and never if `GOGC` is set. A soft limit was not tried, since no one limit suits both a
plain node and an archivist.
