# Fitting two million peers, and a doubling

**Problem.** `world` outgrew 95 GiB just as its load began, and a crowd of newcomers among 30,000 peers outgrew 45 GiB. The aims were `world` in 100 GiB and an hour, and a doubling of 50,000 in 30 GiB.
Neither was run at full size here. Everything below is from fractions, on four cores of a machine whose load was 40 to 200, where identical runs differed by up to threefold in CPU time.

**Result.** The doubling should fit. `world` should need about 95 GiB of live data, so it **misses** 100 GiB. With room for garbage and fragmentation it needs a machine of about 125.

## Lists on which peers disagree

A list was a trie of leaves that were interned whole. Peers shared a leaf only if they had exactly the same members in it. While a crowd joins, a leaf has eleven newcomers and each peer has another subset of them.
So 100,000 peers would each have held 10,000 entries of 153 bytes, which is 140 GiB.

| Option | Bytes an entry, for each peer | Verdict |
|---|---|---|
| Intern each entry, and keep pointers | 8 | By arithmetic 7 GiB for the doubling, but 256 GiB for `world`. Every scan would miss the cache at each entry |
| A global table, and a bitmap for each peer | 0.2 | Not built. It never forgets, and it would be another data structure than the node's |
| **A shared block of up to 64 entries, and 64 bits for each peer** (5a27a929) | 0.4 | Built |

A peer that is given an entry mostly finds it in its block already, and sets a bit. Otherwise it moves to the subtree's latest block, or makes the next one. A real node has blocks of its own, and no longer pays for interning.
Two more things grew with the crowd. The set of junior members was a Go map, and is now such a list. The simulated disks had a megabyte of saved lists for each peer, and now have a number for each announcement.

I first put the pool in `membership`. The core may take no locks, and a test said so. It is now `lab/pool`, behind an interface.

| A doubling | Live heap | For each peer | Of which lists, with those on disk |
|---|---|---|---|
| 1,500 to 3,000, 40 s after half have come back from a power cut | 0.83 GiB | 290 KiB | under 10% |
| 5,000 to 10,000, 70 s after the wave began, when the heap had all but stopped growing | 2.0 GiB | 210 KiB | 20 KiB |

Between the two, gates came to forget a rush once its debts are paid. That had been 52 KiB. Most of the rest is repair under way. So 100,000 peers should have **20 to 23 GiB** live. The second run was broken off before its power cut.
It took 1,640 core-seconds for 76 s, so the full size would take a few hours of 32 cores if that rate held. 13% went on writing lists down at each sixteenth of growth, and long lists now wait longer for that. I did not measure that change by itself.

## Why `world` died as its load began

It was not the load. All settled peers sent their heartbeats at the same instant, at 5 s and every 25 s after, and the warm-up happens to be 30 s. The packets under way took 887 MiB among 62,500 peers, which is 27 GiB at full size.
Heap profiles are taken at the end of a run, so none had shown it. I found it only by running a fraction under the same fraction of the memory limit. Settled peers now start out of step (10387e33).

## The collector

Go counts all that is allocated during a mark as live. Under a tight limit that was a tenth of the heap, so half of the room for garbage was lost, and the lab gave up when the true live data was 82% of its limit.
The simulation now stands still for each collection once the heap is 65% full (141013fb).

| `world` at 1/32, `GOMEMLIMIT=3400MiB` | Reached 80 s after | Gave up at | With live data of |
|---|---|---|---|
| Concurrent | about 390 s | about 85 s of 150 | 2,800 MiB |
| Standing still | 200 s | about 145 s | 3,140 MiB |

That limit stands for 100 GiB at full size. The second run's resident size peaked at 3.9 GiB with profiling on, 17% over the limit. That grows with the size: `library-500k` peaked at 31.2 GiB under a limit of 27. I take it for fragmentation, and did not check.

## What a peer takes

| `world` | Virtual s | KiB a peer |
|---|---|---|
| at 1/32, 92c0386 | 90 | 51 |
| at 1/32, 10387e33 | 85 | 42 |
| at 1/32, 141013fb | 145 | 46 |

Those leave out the ballast, the meters, the sampled tables and the shards' buffers, which do not grow with the size. The gains are net of watches, introductions and 16 witnesses, which came meanwhile.

| KiB a peer, from heap profiles | 92c0386, at 90 s | 141013fb, at 145 s | What was done |
|---|---|---|---|
| Hosts that have not answered | 4.5 | 1.3 | A hash for a key, and fewer polls |
| Open polls, with their timers | 7.5 | 3.0 | [Fewer polls](cheaper-lists.md#polls) |
| The beacon | 3.4 | 1.4 | A slice for a map |
| Passes | 2.4 | 1.4 | Small generations of `recent.Map` are slices |
| Leaves and blocks | 3.5 | 5.9 | Leaves have 16 bytes now. That is the price of the doubling |
| The witness | 1.5 | 2.3 | |
| The caches' meters | 1.2 | 1.7 | |
| The parts' own structures | 12.6 | 14.7 | |

A first `recent.Map` kept an index beside its slices once it was large. That had every key twice, and was taken out (26ee5fdf).

## The full size, by extrapolation

46 KiB is 88 GiB, and a full column adds 6.5, for **95 GiB at the end**. The peers' work was about 130 µs for each peer-second, or 39,000 core-seconds. A full column and a larger heap may make that 55,000.
They make 10 kB of garbage a second each, and a collection takes 1.5 core-seconds for each GiB. With `GOMEMLIMIT=108GiB` that is about 270 collections and 37,000 core-seconds, so **about 50 minutes of 32 cores** in all.
Both earlier extrapolations of this kind were too hopeful. The process would then be up to 125 GiB resident. On a machine of 110, `--set scale=0.83` with `GOMEMLIMIT=92GiB` has as many zones, and should fit.

It would take about 10 KiB a peer less to fit in 100 GiB. No single item has a third of that, but for the lists. The likeliest are the witness's heartbeats, the meters, the IPv6 half of `nat.Monitor`, and making the publisher's and repairer's idle parts on demand.
