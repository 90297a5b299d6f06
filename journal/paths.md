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

## What went wrong
- **Asking the home one peer at a time** saved packets, and cost a whole wait for each silent peer. The walk now asks half as many
  again as it lacks, and more the longer it takes.
- **Taking a peer's key as the candidate.** A liar named honest holders at wrong addresses, and had them written off as silent. A
  key at two addresses is two candidates with one voice.
- **Following any closer lead** lets a liar drip. A lead must be four times closer than the peer that gave it.
