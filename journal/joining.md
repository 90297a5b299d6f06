# Joining: whom a newcomer believes, and what it costs

All figures are simulated.

## A peer that knows only Sybils
promise-1k, grown by joins on its own seed, gave 8 stale answers and a false receipt (497ecff). All were one peer's. Its eight bootstrap
peers were five Sybils and three honest peers, and it was blocked from all three. That is one newcomer in a million, so a run of 50,000
meets it one time in twenty-five. It saw a network of 200, all Sybils, and nothing that it could ask would have said otherwise.

I first guessed that the three had refused it while they were still joining themselves. A trace showed silence, and the draw of
blocked pairs showed why.

| Option | Why not, by arithmetic |
|---|---|
| Want 6 of the 8 to answer, and not 5 | One newcomer in 200 would never call anything saved. Its lookups would still be stale. |
| Notice how many of its leads fail | They do, but only because these Sybils also forge and stall. |
| Take roots from all visitors | Sybils make most visits, and every peer would pay. |
| **Ask a newcomer for a lead, while contacts are lost** | Chosen. |

A newcomer starts from other peers as well, so it is a bridge between whatever networks they are in. A peer that has lost contacts asks
four of them, and then one every two minutes, and joins afresh if its neighbours turn out twice as many. The same run then had no
violation. It does nothing for a peer that no newcomer visits. For those, the network file's own bootstrap peers are the cure.

My first version treated the lead as a lost contact that had come back. That makes a publish wait 12 s, in case a partition has just
healed, and any stranger could have caused it. It showed as a publish p99 of 12.4 s.

## The first ten seconds
hot-key's busiest peer was not a holder of the hot key, but a newcomer. Requests in the first 10 s of 110 joins, among 10,000 peers:

| | Median | 90% | Most |
|---|---|---|---|
| before | 1,985 | 2,742 | 4,217 |
| no new measuring of the network during the first 48 searches, which are a fifth slower | 1,754 | 2,459 | 3,435 |

A newcomer that has met only some of its neighbours took that for a sign that the network had shrunk, and began 32 more searches.
Three quarters of what is left is searches, at 19 requests each. That is the price of [the table](table.md), and has not been cut.

The busiest peer of a whole run is the worst of some 4,000 such bursts, and `hot-key` passed or missed its bound of 1,000 packets a second
by luck: 912, 1,003, 1,146 and 1,251 on four commits. So requests for the table now have a pace as well, which the median newcomer
hardly reaches. With many newcomers among 6,000 homes, the p99 of lookups was 4,227 ms without it and 4,205 with it.

`eclipse-region` once had a peer at 2,985. I guessed a newcomer meeting the crowd, and it was one, but publishing. Its table held 363 neighbours
and a few dozen cells, so the crowd began most of its walks, every home looked surrounded, and it climbed the whole ladder. A crowd of
neighbours is now no lead to a distant point.

## An estimate that only crept up
In a network that was growing to 10,000, one newcomer's first searches were led astray, and it took 7,000 peers for 140. It gathered 1,000
neighbours, called every home packed, and climbed the whole ladder. It did measure again, and got 152, 228, 333 and 416. A cell's lottery is
among four shares, and where those hold 200 peers a search hears of eight, so each measurement could be only a little larger than the last.
Measuring afresh now goes by plain distance, and spans that were taken at a far smaller size are forgotten. In the same run nobody then climbed past the first level.
