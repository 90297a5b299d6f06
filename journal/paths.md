# Paths: ask whoever lowers the doubt

All figures are simulated, with 20% Sybils, 5% blocked pairs and 1% loss.

## The problem
S/Kademlia runs a fixed number of disjoint paths, each until its closest peers have answered. A lookup then takes as long as its
slowest path, and a liar chooses how slow that is: it drips closer and closer peers, answers just before each deadline, or
names peers who do not exist.

## Options
promise-1k, on the same seed and traffic:

| | Commit | Success | p50, p99 ms | Packets | Bytes |
|---|---|---|---|---|---|
| Fixed disjoint paths, against all five behaviours | 63a9bfe | 35% | never | 80 | 57,000 |
| the same, against only withhold, replay and stall | 63a9bfe | | 2,634, 6,088 | 67 | |
| Paths by doubt, against all five | ef508c5 | 100% | 263, 553 | 35 | 18,000 |

The two commits differ in their [tables](table.md) and [settling rules](settling.md) too, so this is not the paths' gain alone.

The walk keeps one number: the chance that every path has met a liar, if each lead from an honest peer is honest four times in
five. It counts a request that is still out for a part of what its answer would be worth, and for nothing once it is overdue.
Then it asks whoever it takes to bring the number below its goal. I had planned three mechanisms, for hedging, falling back
and opening more paths. They all came out of this one.

No path has to finish. A liar that stalls only makes its own path count for nothing, and one that poses as a good path gains
what its place in our table was worth, which the sum allowed for.

## The paths alone
Three rivals were put into the core of fef3376, with its table, its measured deadlines and its ten holders. Each path asks its
closest lead, and the next when that is overdue, until it reaches the home. None hedges or opens another path. The run has 10,000
peers, 34,000 lookups and 2,400 updates:

| | Commit | p50, p99 ms | Packets | Upkeep B/s | Stale, `false_saved` | p99 against `stall` alone |
|---|---|---|---|---|---|---|
| One path, three requests out | 6787df7 | 327, 723 | 55 | 524 | **1, 8** | not run |
| Eight paths, all awaited (S/Kademlia) | eeef91c | 583, **2,617** | 61 | 525 | 0, 0 | 2,353 |
| Eight paths, four awaited | c251ec2 | 322, 747 | 52 | 525 | 0, 0 | 1,076 |
| By doubt | fef3376 | 331, 749 | 70 | 527 | 0, 0 | 1,180 |

One path breaks promises, and against `misroute` alone it falsely saved 18. Waiting for all eight lets a liar set the pace: the doubt
takes 1.9 s off its 99th percentile for 9 more packets.

**Waiting for four of eight wins at the brief's 20%.** It is as quick, a quarter cheaper, and simpler. It broke no promise there: not
against `replay`, `misroute` or `stall` alone, nor on `bad-night`, nor at 50,000 peers against `replay` (114,000 lookups, p99 659 ms
against 766, 52 packets against 73). The two part only past the brief, with 35% Sybils who replay:

| Seeds 12, 101 and 102 | Stale, of 102,436 | `false_saved`, of 7,200 |
|---|---|---|
| Eight paths, four awaited | 15 | 5 |
| By doubt | 1 | 0 |

So the 18 packets buy a margin, and no speed. That is why the doubt stays: one stale answer is a broken promise, the world's run has 40
times the lookups of the longest here, and tables [drift above 20%](table.md).

```sh
git checkout eeef91c    # or another
go run ./cmd/lanternway-lab sim scenarios/promise-50k.toml --out out --set network.nodes=10000 \
  --set warmup=5s --set duration=2m --set records.per_node=0.1 --set load.zipf=0 \
  --set load.lookups_per_second=300 --set load.publishes_per_second=0
```

Add `--set 'attack.0.behave=["replay"]'` for one behaviour, and `--set attack.0.share=0.35`. The large run has 50,000 nodes, 0.02
records a node and 1,000 lookups a second. These runs are too short for the scenario's `[expect]`, so go by the figures.

## What went wrong
- **Asking the home one peer at a time** saved packets, and cost a whole wait for each silent peer. The walk now asks half as many
  again as it lacks, and more the longer it takes.
- **Taking a peer's key as the candidate.** A liar named honest holders at wrong addresses, and had them written off as silent. A
  key at two addresses is two candidates with one voice.
- **Following any closer lead** lets a liar drip. A lead must be four times closer than the peer that gave it.
