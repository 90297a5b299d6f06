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
