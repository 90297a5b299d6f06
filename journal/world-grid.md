# Two million peers on the present core

**Problem.** `world` must fit in 100 GiB and about an hour of 32 cores, and this core had not been run beyond 200,000 peers. Every figure here is simulated.
The machine was overloaded throughout, with a load of 30 to 600 on 32 cores, and identical runs differed by a fifth in CPU time. So shares of a profile say more than totals do.

## Cheaper, with the same histories

Kept soak seeds depend on the history, so every change had to leave it the same, byte for byte. That was checked on promise-1k, bad-night, eclipse-1k,
and promise-50k and `world` scaled down, though not on all of them for each change.

The profile is flat, and nearly every hot line waits for memory. Only the lists stand out. Gossip took a third of a run among 100,000 peers, and at full size there are two full lists where that run has one.

| Change | What it gained by itself |
|---|---|
| The bounds of a list's leaves are interned, and a list gets no spare room (738cfe5) | A peer's own part of a list went from 16 bytes a leaf to 8. By arithmetic that is 10 GiB at full size. |
| A leaf's bodies are interned apart from its heads (738cfe5) | A renewal makes a new leaf of 0.6 kB where it was 3.2. It saved no time. |
| Gossip reads only heads, 16 leaves at a time (738cfe5) | Scans went from 14% of a run to about 8%. |
| It touches their cache lines first (738cfe5) | A cold scan of 2,000 members went from 33 µs to 20. |
| Homes, neighbours and subnet counts use the stack (cc72a8b, eb30d66) | They had made about 30% of the garbage. |
| Sybils keep the announcements that they show, and paths are traced without a map (5c1eefc) | These had been 2 to 3% each. |
| A crowded home is spread by a counting sort, in place (4f34c0d) | eclipse-1k went from 239 s to 180. The larger entries of the second row had first taken it up from 188. |
| A call that has ended lets go of its lookup, and the map of requests shrinks (2d05286) | 6 MiB among 4,000 peers, which would be 3 GiB at full size. |
| A renewal makes no garbage of its leaf, and a reply no spare packet (eb30d66) | Together with more use of the stack, 96 s became 80 among 12,000 peers. |

The first six rows together took `world` at a fortieth, for 40 s, from 332 core-seconds to 257. Small networks gain less: promise-1k went from 36 to 29, and bad-night from 120 to 110.

**What failed**
- Batching the scan gained nothing while it still yielded whole entries through an iterator. I had taken it to be all cache misses, and half was arithmetic.
- Interning a changed leaf is 16% of a long run, and thousands of peers make the very same change. So I put a table of recent changes in front of it. That took
  those 16% to 10%, but the whole run only from 339 s to 331, and it kept 70 MiB of dead leaves alive among 8,000 peers. It was taken out.
- Touching a leaf's cache lines before a binary search gained nothing.

## What the full size takes

| `world`, scaled | Commit | Virtual s | Live heap at the end | For each peer | Core-seconds |
|---|---|---|---|---|---|
| to 50,000 | cfbaa7e | 40 | 1.4 GiB | 28 KiB | 332 |
| to 100,000 | early in this work | 150 | 3.4 GiB | 32 KiB | 3,373 |
| **to 125,000, with `GOMEMLIMIT=6500MiB`** | d064e26 | 150 | 3.9 GiB | 29 KiB | 4,532 |
| to a million, with `GOMEMLIMIT=31GiB` | eb30d66 | 5 | 20.3 GiB | 21 KiB | 1,003 to settle |

The figure for each peer leaves out the ballast, and in the two long runs also the meters and the sampled tables, none of which grows with the size. The third run had a sixteenth of the memory for a sixteenth of the peers, so it
shows the collector's share too, which was 28%. It peaked at 97% of its limit. It had two changes on top of its commit: the cure for listers' votes that is described below (fafdf09), and a `Gauge.sorted` that does not allocate (4c6fba9), which by itself took an eighth off a short run.

Sixteen times that run is 55 GiB and 72,000 core-seconds. A full column adds 5 GiB for each peer's own part of it, and doubles the gossip, which was 22% of the time. So the whole should have **about 63 GiB live, and take about
90,000 core-seconds**, or 50 to 55 minutes of 32 cores, with `GOMEMLIMIT=100GiB`. That is an extrapolation, and the first core's [was too hopeful](world.md#memory). Work that only one core can do was under 0.1% of the total without `--explain`.

If any lookup misses near the end, the run goes on for the minute of its follow-ups, and all the peers gossip meanwhile. That would add up to 25 minutes.

## What only that size shows

**Zones and columns work as designed.** Among a million peers every sampled table had between 12,283 and 13,165 members, where a zone and a column make 12,700, and none of 38,750 lookups for live keys failed.
At full size a column has only 33 members in each zone, and the usual test sizes give it 53. Scale `world` by a power of two to keep the shape. With 33, a lookup of a quiet key takes 93 packets, and 0.1 to 0.2% take over a second.

Among 125,000 peers, of whose lookups 8% were for a hot key, a lookup took 96 packets and 45 kB:

| Message | Packets | kB |
|---|---|---|
| Find | 21.8 | 9.6 |
| Found | 18.8 | 23.0 |
| Get, to holders | 27.8 | 5.9 |
| Get, to caches or as a follow-up | 3.0 | 0.8 |
| Answer | 24.0 | 5.7 |

A peer sent 1,835 B/s: 998 for lookups, 691 for its lists and polls, 95 for repair and 46 for publishes. With a full column and more hot keys that should be about 2,100, within the bound of 2,750.
But [a short warm-up understates gossip](../docs/lab.md#what-the-peers-get-for-free) by about 330 B/s for each list, so a long run would be at the bound.

**Hot keys decide the p99 and the packets.** With `zipf = 1`, the key of rank *r* is asked for 2,500 / *r* times a second. So a quarter of the lookups go to keys that are hot, where among 50,000 peers at most one key is.
Scaling the load down with the network hides this. These rows are from 31,250 peers and 24 keys at their full rates, for readers outside the key's zone, after the first 18 s. They have the cure for listers' votes that is described below.

| Lookups a second for the key | Share of `world` | p50 ms | Over 1 s | Packets that the reader counted |
|---|---|---|---|---|
| 25 to 45 | 4% | 437 | 0.6% | 93 |
| 45 to 100 | 5% | 449 | 2.8% | 100 |
| 100 to 200 | 5% | 581 | 8.1% | 118 |
| 200 to 400 | 4% | 627 | 10.0% | 132 |
| over 400 | 16% | 627 | 10.4% | 137 |

A reader of a hot key asks 20 listers about the home, hears that it is hot, and asks 20 listers again about a group. That is 37 more packets and a third round trip, and alone it takes 4.5% of these lookups over a second.
Another 3.5% find their group cold or without a quorum and go on to another, and 2% need follow-ups. Weighed by these shares, `world` comes to about 105 packets, with 3% of its lookups over a second. **It would miss both bounds.**
The group is in the key's zone, so the first listers could name it at once, if the reader's Find carried its draw. That was not built.

**Listers do not vote independently.** All readers in one column ask the same 33 listers, and in a full zone one Find stands for 425 readers. So if one other reader of my column has asked for the key in the last second,
most of my listers call it a flash crowd. For a key that is read 25 times a second, 4.3% of the lookups then waited for a group, found it idle and went to the home after all, in about 2 s and 240 packets. Over all keys that is 1.3% of `world`'s lookups.
Leaving the latest request out of the short-term rate (fafdf09) took the 4.3% to 0.2%.

**That cure's price was too high, and it was taken out.** In one short run of hot-key, where a key goes to 2,200 lookups a second and its holders have 1 Mbit/s, the crowd's success fell from 99.93% to 98.9%, the busiest peer
went from 937 packets a second to 5,387, and three publishes were falsely called saved. The rate that is left is a quarter too low at that load, and the crowd is noticed one request later. I did not find out which of the two does the harm.
The runs were of d064e26, with and without the cure, and `--set warmup=2s --set duration=16s --set event.0.at=4s --set event.0.lasts=12s --set records.per_node=1`.
