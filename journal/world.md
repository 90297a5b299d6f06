# Two million peers: what the smaller runs had hidden

All figures are simulated. The first run of `world` as written outgrew its memory at 139 of its 150 s. Its history was given an end by hand, and judged.

| | Success | p50, p99 ms | Packets a lookup | Publishes saved | Live heap, GiB |
|---|---|---|---|---|---|
| a tenth (95f639d) | | p99 1,642 | 130 | | |
| the first run, as far as it got (38dafd4) | 99.992% | 868, 2,816 | about 170 | 99.72% | 86 and growing |
| **the second (73e65ed)** | 99.980% | 805, 1,897 | 158 | 99.98% | 75 at most |
| the bounds | 99.9% | 950, 2,500 | 160 | 99.5% | |

## Packets: cells for the second hop
Beyond some 100,000 peers most paths have a third hop. Among 400,000 a lookup asked 20 of its own contacts, 34 of their leads and 20 more, mostly in the home.

I looked first at the walk. Following one lead into the home from the second hop, and not two, saved 1 packet of 145: the quorum then has to be gathered instead.
By arithmetic, one lead from each first contact would save a fifth. But each request would tell as much as before, so the saving would all come out of [the margin](paths.md). It was not built.

The waste was in the table. Its first four buckets are cut finely, to shorten the first hop. A walk's 20 first contacts then share four or five bits with the key, and answer
from the next buckets, which had only 32 cells. Halving the second hop there takes 64 cells, where halving the first would take 480.

| Cells at depths 4, 5, 6 | 50,000 peers: p99 ms, packets | Upkeep B/s | 400,000 | 2 million | Entries at 2 million |
|---|---|---|---|---|---|
| 32, 32, 32 | 1,326, 98 | 675 | 1,404, 145 | 1,985, 184 | 884 |
| 64, 64, 32 | 1,220, 86 | 718 | 1,388, 139 | | |
| **128, 64, 32** | 1,165, 84 | 765 | 1,324, 137 | 1,521, 162 | 1,012 |
| 128, 128, 64 | 1,151, 82 | 832 | 1,288, 128 | 1,446, 156 | 1,108 |

These are single short runs with `widths` edited. The two larger sizes ask for keys evenly, and the largest had no upkeep or churn, which makes it two minutes' work.
The chosen row costs 90 B/s, and a newcomer two more minutes to fill its table. At 50,000 the last row buys 2 packets for 67 B/s more. Networks of under about 3,000 are unchanged.

## The first seconds of a hot key
In the first run, lookups that began in the first ten seconds had a p99 of 4,208 ms, and later ones about 2,240. The most popular key goes from nothing to 2,550 lookups a second, and took 7 s to settle.
Among 400,000 peers, where I traced it, the caches nearest to it were full after half a second. Readers were held up by those far out, which are asked seldom, begin late, and then say "hot" for a whole turn although the wave has passed.

One key at that rate among 400,000 peers, for 9 s:

| A cache's turn | Lookups over 2.5 s | Busiest peer, packets/s |
|---|---|---|
| counts from when it is begun | 9,124 | 887 |
| counts from the first request | 4,968 | 871 |
| **and is half as long** (9c1e5d1) | 2,208 | 869 |

Two requests some seconds before the crowd then used up a turn, so it now counts from when the rush began.

## Regions that look dense by chance
About one lookup in a hundred timed out among peers with young tables, each after some 3,000 packets. In the one that I traced, a table of 115 took the region for 1.46 times
as dense as it was. The walk then trusted each lead so little that it had made all of its 256 requests before its doubt was low enough. Among 600,000 peers, a limit of 512 took
newcomers' failures from 6 to 1 of 6,870, and the busiest peer from 2,011 packets a second to 4,583.

**That cure alone made the full size worse:** 8 of 9,020 lookups timed out, none of them a newcomer's. Four cells judge the middle of a region, and once in a thousand they show an excess of 1.5
by chance. A walk [counts most of that twice](shadows.md), and 64 paths of three hops cannot make up for it. I believe that the old limit had hidden this: a walk ran out of requests before it had
taken 64 contacts, and on its third try then passed for one in a tiny network, which settles on any doubt.

So a walk that has spent what it can now *relents*. On 18,099 lookups among 2 million, with the table dealt afresh for the last two rows:

| It then allows for | Timed out |
|---|---|
| as much as before (with the widest table above) | 13 |
| the excess counted once (6e996d2, the same table) | 2 |
| the same, but only when its paths are spent and nobody is awaited (d29fdaf) | 8 |
| **the excess of the whole region, counted once** (95c5139) | 0 |

The second `world` ran with the second row, and had 908 time-outs in 4.7 million lookups, nearly all of this kind. A reviewer then showed that liars could force that rule: it counted every request,
and names in the home are free. 29 of 64 paths fooled a walk where it had taken 38. Hence the third row.

I had meant to leave the rest, since a real attack looks the same. But it does not to the peers on the way. They have 32 cells where the asker has 4, and what they see is in the `crowd`
of their leads, which still counts.

## Memory
I had reckoned on 78 GiB live and 1,100 core-minutes. The heap gets only about 87% of the limit, and the first run slowed to almost nothing as it got there.

- The lab's memory of whom each peer has talked to served one average, and was a tenth of the heap. It is now kept for a sample of 100,000.
- Cells were 59% of a settled network's heap, and a third of each was its secret point. Points are now derived from one secret (73e65ed), which at a twentieth of the size took the cells
  from 1,595 MiB to 1,017. I had ruled out wider tables for their memory, before asking what it was spent on.

The second run took 68 minutes of 32 cores with `GOMEMLIMIT=100GiB`, and peaked at 97.
