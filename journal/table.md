# Routing table: a secret point in every cell

All figures are simulated.

## The problem
Kademlia keeps its oldest contacts and fills empty places with whoever comes first. Sybils never leave and always hurry. With
20% of the IDs they held 28% of the tables of a network four minutes old, and 38% after twelve hours of churn. Every hop of every
path is a draw from some table, so this share is raised to a power in everything else.

## Options
| | Commit | Sybils in tables: 4 minutes, 12 hours | Entries at 1,000 peers | Upkeep in long-day |
|---|---|---|---|---|
| Buckets of 20, oldest first | 63a9bfe | 28%, 38% | 129 | 256 B/s |
| Cells with secret points | 6575b9e | 20%, 23% | 450 | 563 B/s |

A cell's place goes to whoever stands nearest a point that only its owner knows (since changed to [a lottery](shadows.md) among the nearest), so an ID counts for the key space that it
covers and nothing else. The same searches measure the network, since the gap to the nearest peer is a sample of its size that
no attacker can aim at. The widest bucket has 256 cells, which saves about a hop; the price is the upkeep above, and some
minutes of searching after each join. Two deeper buckets were [widened later](world.md#packets-cells-for-the-second-hop).

### The table alone
Those two commits differ in much else. So bda520f puts buckets of 20 into the core of fef3376, and changes nothing but the table. It
keeps the neighbours, and refreshes a bucket about every six minutes, since the size estimate needs the samples. On the same traffic:

| | Table | Sybils | Entries | p50, p99 ms | Packets a lookup | Upkeep B/s |
|---|---|---|---|---|---|---|
| 2,000 peers, after five hours of churn | buckets | 32.3% | 161 | 538, 1,205 | 70 | **261** |
| | cells | **22.7%** | 539 | **314, 777** | **51** | 632 |
| 10,000 peers, just started | buckets | 20.0% | 214 | 632, 1,308 | 83 | **290** |
| | cells | 20.1% | 642 | **331, 749** | **70** | 527 |

Buckets cost about half the upkeep, and neither table missed one of 34,000 lookups. The cells' extra 370 B/s is paid back in
cheaper lookups only for a peer that makes three lookups a minute. For the others it buys 430 ms at the 99th percentile, and keeps true the
four honest leads in five that [the doubt](paths.md) is reckoned from. The second pair of rows shows that the speed is not owed to
having fewer Sybils. A table of that size without secret points might well have it too, and was not built.

```sh
git checkout bda520f    # or fef3376
go run ./cmd/lanternway-lab sim scenarios/promise-50k.toml --out out --set network.nodes=2000 \
  --set warmup=5h --set duration=10m --set churn.same_disk=0 --set records.per_node=0.4 --set load.zipf=0 \
  --set load.lookups_per_second=60 --set load.publishes_per_second=0 --set load.updates_per_second=4
```

The 10,000 peers are the run in [paths](paths.md#the-paths-alone).

## What went wrong
**Letting any peer that answers take a cell it is nearer for.** It is free, and looked safe since the point is secret. But whom
we hear from is up to the Sybils: they all get tried, and the honest do not. Only a search fills a cell now.

**Newcomers were captured in their first second.** Sybils name each other's closest at once, so they win any race against
honest paths, which need another hop. A table filled by those winners was theirs for good. Searches for the table now wait for
every path, and the first ones use every bootstrap peer. A newcomer whose bootstrap peers are all hostile, dead or blocked is
still lost, and nothing it can see tells it so.

**A table that looked healthy had stretches that were all Sybils.** The mean share was 19.9%, and one lookup in a grown
promise-1k returned a stale record all the same: its asker's 21 contacts nearest the key were Sybils. Searches began at the
contacts nearest the cell, so a few Sybils side by side filled the cells around them, and those the next. I had been watching the
mean, which cannot show that. The longest run of Sybils in each of 800 grown tables:

| Searches begin | 7 or less | 8 to 11 | 15 to 18 | over 30 | Upkeep while filling |
|---|---|---|---|---|---|
| at the nearest contacts (18dd3b3) | 787 | 9 | 3 | 1 | 1,924 B/s |
| one there, the rest anywhere (ef508c5) | 799 | 0 | 0 | 0 | 2,547 B/s |

**Measuring a crowd by the nearest twin.** To tell packed Sybils from honest peers, a contact first carried the distance to its
own nearest neighbour. Sybils in pairs beat that. It now carries how many stand within one peer's share of it.

## How fast to fill
One search a second keeps a newcomer within what a home router can track, and takes six minutes at 1,000 peers. Until then
paths are a hop longer. A network that small has too few addresses to trouble a router, so there it goes four times as fast:

| promise-1k, grown by joins | p50, p99 ms | Packets a lookup |
|---|---|---|
| one search a second | 288, 660 | 50 |
| four | 266, 580 | 38 |
| started settled, to compare | 263, 553 | 35 |
