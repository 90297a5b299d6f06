# Where the time goes among 50,000 real nodes

**The question, written before any machine was borrowed.** Speed work is next, and all that is known of a lookup's stages is from the simulator, where computing is free.
One machine holds 4,000 real nodes, which is one zone, so no real lookup there has to find its home through strangers. At the brief's size, how far is a real lookup from its floor,
which stage has the rest, and why are the slowest 1% slow? When the load is raised to the brief's peak, do the machines run out of computing, sending or disk first?

**The plan.** `breakdown-50k` has the gauntlet's network and setup, and leaves out its outages, which halves the cost. The gauntlet's joins filled 100 machines of 8 cores, so no fewer will do.
Two machines rehearse the commands first.

## The answer

- **At 1,000 lookups a second, the time is spent waiting for peers, and not working.** The median is 487 ms and the p99 857 ms, over a floor of about 180 ms. The machines are 77% idle, and add 6 ms to a request.
- **A typical lookup has its first record after 118 ms and returns after 488.** It has 90% of its answers at 331 ms and the last at 389. The remaining 100 ms pass after the last first answer. It asks 47 peers, of whom 7 never answer.
- **Two thirds of the slowest 1% go on long after their last first answer,** and a quarter are by readers who have just started. Slow machines explain under 1%.
- **Under load the processors run out, and the disks do not.** System calls and packet interrupts take nearly as much as computing. At 20,000 lookups a second the busiest machines fall seconds behind, and at 30,000 the network collapses. Over 90% of the slowest lookups are then on slow machines.

So a faster lookup must wait for fewer answers and follow up sooner, and a higher peak needs fewer packets and system calls for each lookup. Neither has been tried yet.

## The run

It was one run of 50,000 real nodes on 100 machines of 8 cores, with seed 64, and took 416 core-hours. The nodes were 48d5d43a with the instrumentation of f961cf0c, so they spoke protocol 3.
The mended core was not used, because it then had a storm in young networks. Four machines had first compared builds with and without the instrumentation, two each, among 1,000 nodes: the p50 and p99 were 411 and 742 ms with it, and 410 and 731 without.

- The floor is the round trip to the third-fastest lister plus that to the thirteenth-fastest holder.
- The step to 40,000 a second was called off after the collapse. The phase `after` is the recovery, at 1,000 a second.
- The tables leave out the 11,613 calls that were refused, nearly all in `30k`. [The checker's report](../docs/runs/breakdown-50k.txt) counts them as failures: 99.978% succeeded in `promise`, 99.64% in `10k`, 99.45% in `20k` and 81.8% in `30k`. Its p99 in `20k` is 7.0 s.
- The machines were virtual and shared. Their hosts took over a third of the time of the busiest tenth, and the tunnels between them use their cores too. The knee would be later on machines of our own.

**The run failed the checker,** with 9 stale answers, 23 denials and 19 publishes that were wrongly called saved. Peer 29188 made 46 of the 51. Only Sybils signed its publishes, so it was probably a newcomer that had reached only liars.
The other five were by three peers. The nodes' logs were not kept, so none was traced, and the run has not been repeated on the mended core. The next run should keep the logs of every peer that a violation names.

## The tables

`lanternway-lab breakdown` made them.

Waits of all lookups, in ms, with a time-out as never. The last three are the machines' own p99.

| Phase | Lookups a second | Timed out | p50 | p90 | p99 | p99.9 | Half of the machines | 90% of them | The last |
|---|---|---|---|---|---|---|---|---|---|
| promise | 997 | 35 | 487 | 686 | 857 | 1272 | 845 | 881 | 1043 |
| 10k | 9998 | 648 | 508 | 745 | 1728 | never | 1238 | 1368 | never |
| 20k | 19253 | 1430 | 555 | 933 | 6051 | never | 1241 | 6161 | never |
| 30k | 14658 | 43362 | 2154 | never | never | never | never | never | never |
| after | 1003 | 4 | 866 | 1436 | 2338 | 3585 | 2039 | 2550 | 5047 |

Stages of the sampled lookups, as medians in ms from their start.

| Phase | Lookups | Sampled | Floor | Home known | First record | Half of the answers | 90% | The last | Returned | Added to a request by machines | Asked | Silent |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| promise | typical | 7149 | 180 | 65 | 118 | 201 | 331 | 389 | 488 | 6 | 47 | 7 |
| promise | up to p90 | 32169 | 177 | 62 | 114 | 195 | 322 | 373 | 473 | 6 | 47 | 7 |
| promise | slowest 1% | 358 | 174 | 75 | 133 | 230 | 400 | 493 | 938 | 6 | 51 | 9 |
| 10k | typical | 800 | 177 | 70 | 126 | 210 | 341 | 394 | 511 | 7 | 48 | 8 |
| 10k | up to p90 | 3600 | 175 | 66 | 124 | 205 | 334 | 382 | 491 | 7 | 48 | 8 |
| 10k | slowest 1% | 40 | 166 | 1983 | 3277 | 4223 | 4224 | 4225 | 5978 | 1282 | 53 | 15 |
| 20k | typical | 797 | 177 | 81 | 158 | 239 | 372 | 423 | 570 | 14 | 49 | 9 |
| 20k | up to p90 | 3586 | 177 | 78 | 155 | 230 | 362 | 410 | 545 | 14 | 48 | 9 |
| 20k | slowest 1% | 40 | 139 | 1668 | 3333 | 3787 | 5690 | 6729 | 8489 | 744 | 92 | 13 |
| 30k | typical | 740 | 177 | 249 | 684 | 861 | 1270 | 1493 | 1908 | 251 | 50 | 10 |
| 30k | up to p90 | 3332 | 175 | 197 | 567 | 696 | 1044 | 1246 | 1650 | 150 | 49 | 10 |
| 30k | slowest 1% | 38 | 153 | 2181 | 5851 | 5957 | 6841 | 7615 | never | 1449 | 87 | 38 |
| after | typical | 796 | 171 | 76 | 159 | 266 | 455 | 607 | 885 | 10 | 49 | 6 |
| after | up to p90 | 3584 | 170 | 71 | 141 | 242 | 411 | 536 | 822 | 8 | 48 | 6 |
| after | slowest 1% | 40 | 151 | 213 | 740 | 823 | 1128 | 1494 | 2686 | 133 | 60 | 6 |

Why the slowest 1% of the sampled lookups were slow.

| Phase | Sampled | Slow machines | The reader had just started | It asked half as many peers again | Its lists came late | A first answer came late | It went on long after the last first answer |
|---|---|---|---|---|---|---|---|
| promise | 358 | 0.8% | 26.5% | 5.6% | 0.3% | 0.6% | 66.2% |
| 10k | 40 | 90.0% | 0.0% | 5.0% | 2.5% | 0.0% | 2.5% |
| 20k | 40 | 97.5% | 0.0% | 2.5% | 0.0% | 0.0% | 0.0% |
| 30k | 38 | 94.7% | 0.0% | 2.6% | 0.0% | 0.0% | 2.6% |
| after | 40 | 75.0% | 0.0% | 10.0% | 0.0% | 0.0% | 15.0% |

The machines' time, as a mean share of their cores. The last three say whose work it was.

| Phase | Machines | Computing | System calls | Packet interrupts | Disk | Taken by the host | Idle | The delay queue's p99, ms | Nodes | The lab | Neither |
|---|---|---|---|---|---|---|---|---|---|---|---|
| (joins) | the least busy 90% | 20.0% | 11.0% | 2.9% | 0.3% | 5.3% | 60.4% | 4 | 22.0% | 4.4% | 7.5% |
| (joins) | the rest | 20.6% | 12.4% | 3.0% | 0.4% | 19.9% | 43.6% | 64 | 26.0% | 4.7% | 5.3% |
| (first records) | the least busy 90% | 19.1% | 20.0% | 4.8% | 5.4% | 5.6% | 45.1% | 8 | 21.9% | 7.0% | 14.9% |
| (first records) | the rest | 19.1% | 20.7% | 4.6% | 6.3% | 25.9% | 23.4% | 128 | 27.3% | 7.6% | 9.5% |
| (warm-up) | the least busy 90% | 5.7% | 6.1% | 1.8% | 0.0% | 3.2% | 83.1% | 4 | 5.4% | 3.2% | 5.0% |
| (warm-up) | the rest | 6.2% | 10.4% | 2.5% | 0.2% | 36.5% | 44.2% | 16 | 9.0% | 4.0% | 6.1% |
| promise | the least busy 90% | 8.4% | 8.1% | 2.4% | 0.3% | 4.2% | 76.6% | 4 | 8.3% | 4.1% | 6.6% |
| promise | the rest | 7.9% | 11.2% | 2.7% | 0.6% | 36.7% | 40.9% | 8192 | 12.0% | 4.7% | 5.0% |
| 10k | the least busy 90% | 24.1% | 20.6% | 4.9% | 1.0% | 5.7% | 43.6% | 256 | 25.2% | 9.1% | 15.4% |
| 10k | the rest | 23.0% | 20.3% | 4.7% | 1.1% | 36.1% | 14.8% | 1024 | 32.7% | 9.1% | 6.2% |
| 20k | the least busy 90% | 37.6% | 29.7% | 6.1% | 1.0% | 5.9% | 19.7% | 4096 | 40.2% | 12.0% | 21.4% |
| 20k | the rest | 33.5% | 27.4% | 5.7% | 0.9% | 24.2% | 8.3% | 4096 | 41.4% | 11.4% | 13.9% |
| 30k | the least busy 90% | 33.7% | 27.5% | 5.5% | 0.6% | 7.1% | 25.6% | 4096 | 37.6% | 11.1% | 18.0% |
| 30k | the rest | 27.2% | 25.1% | 5.2% | 0.6% | 33.5% | 8.4% | 8192 | 38.7% | 11.3% | 7.5% |
| after | the least busy 90% | 17.2% | 17.6% | 4.2% | 0.6% | 5.7% | 54.7% | 16 | 19.3% | 7.2% | 12.5% |
| after | the rest | 16.1% | 18.5% | 3.9% | 1.0% | 46.6% | 13.9% | 512 | 29.1% | 7.6% | 1.8% |

The first peers' joins, in seconds. Serving is noticed up to 10 s late.

|  | Half | 90% | The last |
|---|---|---|---|
| From a peer's start until it serves | 38 | 50 | 293 |
| From the first start until all of a machine's peers serve | 884 | 892 | 908 |
