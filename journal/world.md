# Two million peers: what the smaller runs had hidden

All figures are simulated. The first run of `world` as written (38dafd4) stopped at 139 of its 150 s. Its history was given an end by hand, and judged.

| Scale | p50, p99 ms | Packets a lookup |
|---|---|---|
| a tenth (95f639d) | p99 1,642 | 130 |
| the whole, as far as it got | 868, 2,816 | about 170 |
| the bounds | 950, 2,500 | 160 |

## Memory
I had reckoned on 78 GiB live and 1,100 core-minutes. It reached 86 GiB, which is all that the heap gets of 100, and slowed from 2 simulated seconds a minute to almost none.
After 2,600 core-minutes I raised the collector's limit in the running process, and the lab's own check of memory then ended the run.
The lab's memory of whom each peer has talked to grows for two minutes, and serves one average. It was about a tenth of the heap at a hundredth of the size, and is now kept for a
sample of 100,000. The whole has not been run since.

## The first seconds of a hot key
Lookups that began in the first ten seconds had a p99 of 4,208 ms, and later ones about 2,240. The most popular key goes from nothing to 2,550 lookups a second, and took 7 s to settle.
Among 400,000 peers, where I traced it, the caches nearest to it were full after half a second. Readers were held up by those far out, which are asked seldom, begin late, and then say "hot" for a whole turn although the wave has passed.

One key at that rate among 400,000 peers, for 9 s:

| A cache's turn | Lookups over 2.5 s | Busiest peer, packets/s |
|---|---|---|
| counts from when it is begun | 9,124 | 887 |
| counts from the first request | 4,968 | 871 |
| and is half as long | 2,208 | 869 |

With both, `hot-key` passes on its own seed: its target has the same p99, and other keys go from 2,268 to 2,175 ms. Neither is in the node yet.

## Packets
Beyond some 100,000 peers most paths have a third hop. Among 400,000 a lookup asks 20 of its own contacts, 34 of their leads and 20 more, mostly in the home.
Following one lead into the home from the second hop, and not two, saved 1 packet of 145: the quorum then has to be gathered instead.

## Newcomers
About one lookup in a hundred timed out among peers with young tables, each after some 3,000 packets. In the one that I traced, among 200,000 peers, a table of 115 took the region for 1.46 times
as dense as it was. The walk then trusted each lead so little that it had made all of its 256 requests, and heard 27 holders, before its doubt was low enough.

Among 600,000, some 480 newcomers made a lookup every second, 6,870 in all. The larger limit is not in the node yet.

| Requests that a walk may make | Stuck three times | Failed | Packets a lookup | Busiest peer, packets/s |
|---|---|---|---|---|
| 256 | 12 | 6 | 284 | 2,011 |
| 512 | 0 | 1 | 281 | 4,583 |
