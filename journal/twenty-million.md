# Twenty million devices

**Problem.** The design was made for 2 million devices. A zone has a fixed size, so a column grows in proportion to the network. Where does that end, and what would replace it?
Everything here is arithmetic, from the constants in `membership/scope.go` and the costs measured in [cheaper-lists.md](cheaper-lists.md). Nothing was run at these sizes.

## What a listed member costs

With 30% of peers leaving each hour, a tenth of the listed are gone, so the lists have 1.1 times the members.

| For each entry of a list | |
|---|---|
| Memory | 153 bytes |
| A newcomer's download, and its checks | 155 bytes with headers, and 0.13 ms |
| News, if each item is sent once | a renewal of 24 bytes in 20 minutes, and 133 bytes for each arrival or new chain: 0.034 B/s |
| Filters, at one slice in 3 s for a list of 8,600 | 0.023 B/s |

## Today's shape

| Members | Zones | Zone | Column | Memory | A newcomer's lists | Gossip | One lap of the column |
|---|---|---|---|---|---|---|---|
| 500,000 | 64 | 8,600 | 2,100 | 1.6 MiB | 10 s | 0.8 kB/s | 8 s |
| 2 million | 256 | 8,600 | 8,600 | 2.5 MiB | 15 s | 1.0 kB/s | 17 s |
| 4.5 million | 512 | 9,700 | 19,300 | 4.2 MiB | 26 s | 1.4 kB/s | 39 s |
| 5 million | 1,024 | 5,400 | 43,000 | 7.1 MiB | 43 s | 2.0 kB/s | 86 s |
| 20 million | 4,096 | 5,400 | 172,000 | 26 MiB | 160 s | 6.4 kB/s | 344 s |

The newcomer's time is its download at 140 datagrams a second, with no liars. Two things break before the cost does.

1. **A list holds 40,000 at most,** so that a flood of IDs cannot fill a node's memory. The column passes that when the zones double at 5.12 million listed. A peer then has no listers
   in some zones, and its column understates the network's size. Sybils never lapse, so they would slowly gain the places.
2. **News must spread within 12 minutes,** or live members lapse. Pull gossip takes about 13 laps with a fifth of Sybils, which is 8 minutes at 39 s a lap and 19 at 86. The pace does not follow the length of a list.

So **the bound is 5 million listed members**, which [limits.md](../docs/limits.md) states and `TestListsKeepToTheirStatedBounds` checks. Nothing refuses the next one: a network has nobody to do so.

Deployed networks have about a quarter of their devices reachable. So 20 million devices are 5 million members, just past the bound. Each member would then also serve three clients, who keep whole columns:
1.5 kB/s of news for each, and 6.6 kB/s of gossip in all. That is 17 GB a month, which a home does notice.

## Options

| For 20 million members | Entries | Gossip | Round trips | What else changes |
|---|---|---|---|---|
| Raise the cap, and pace gossip by length | 177,000 | 10 kB/s | 2 | A node needs 26 MiB for lists, and a newcomer 23 s of checks |
| **Keep the grid square:** let zones grow with the root of the size | 21,500 + 43,000 | 3.7 kB/s | 2 | Only `Shape.resized`, the cap and the pace |
| The same, renewing every 40 minutes | 70,000 | 2.6 kB/s | 2 | A fifth of the listed are gone, so more lookups miss their quorum |
| A third dimension: 64 regions of 64 zones | 5,400 + 2 × 2,700 | 0.9 kB/s | 3 | One more stage of listers, which liars can fill. A light client's lookup is that already |

With `c` listers in each of `z` zones, a peer lists `N/z + cz`, which is least at `2√(cN)`. So no two-step design does better than 50,000 entries here. The logarithmic growth that the project once
aimed at is that of a Kademlia with many steps, and [grid.md](grid.md) has why that lost.

**What to build, if it is needed.** For 20 million devices with a quarter serving, keep the grid square. That is 10,700 and 21,500 entries and 1.8 kB/s, and is a small change. Let clients that seldom look up drop
their lists and work as [light clients](light-client.md): the extra step costs members about 12 kB, so a column pays for itself only beyond one lookup in 16 s. Take the third dimension only beyond about 10 million members, since it costs every lookup a round trip.
