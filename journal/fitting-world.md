# Fitting `world` into 98 GiB

**Problem.** `world` was to be run once, within 98 GiB resident and 50 minutes of about 30 cores. [The last estimate](shared-lists.md#the-full-size-by-extrapolation) was 95 GiB live and 125 resident.
A run that outgrew its limit, or was interrupted, left no report.

**Result.** At 3% of the size and for the whole length, a peer has 37.5 KiB live at the peak, and the process 2.83 GiB resident. In proportion that is **94 GiB and 88,000 core-seconds**.
The aim of 34 KiB is **missed**. The time hardly fell: the run turned out to be 65 s longer than assumed, and it collects more often to stay small.
Everything here was measured on 4 to 8 cores of a machine whose load was 30 to 800. Nothing shows how 30 cores scale.

## The run is 215 s long, and not 150

A lookup that misses is followed up for a minute, with every peer alive. Among 4.8 million lookups some always miss in the last seconds. A fraction of 30,000 peers had no miss, and so no tail, and the progress line stood at its total meanwhile.
A peer makes about half the garbage in the tail, and live memory falls by 3%.

The tail could end once each missed key has been found again. That would change the test, so it stays. Progress now shows the tail, and a run that is stopped there says how many missed keys had not been found again.

## Why the process exceeded its limit

It was neither the collector's limit on CPU time nor the scavenger. The keeper switched the runtime's limit off, and let *objects* fill 94% of it. With 1,180 MiB live and 168 of garbage, the rest was:

| | MiB |
|---|---|
| Gaps in pages that are in use, of which about a third can hold no object | 145 |
| The runtime's tables for those pages | 38 |
| The program, free pages and the profiler | 32 |

Go does not move objects. A few survivors keep each page that garbage has been in, and only objects of their size can use the rest of it. The worst size was 160 bytes, with 121 MiB of pages for 64 of objects,
where every decoded packet lay between the witness's entries. So room that garbage is given early, while there is plenty, does not come back when the peers grow.

| The keeper, at 1.5% of the size with a limit of 1,900 MiB | Result |
|---|---|
| Collects when the pages in use reach the limit | Gave up at 65 s, with 1,233 MiB live, of which 119 were ballast |
| Also collects after 14% of the limit in garbage, and drops the ballast | Reached 150 s with about 1,340 MiB live, and 1,884 resident |

With 10% allowed, resident memory is 1.13 to 1.15 times the live data plus that room. The price is about 240 collections, which are a third of the CPU time.

## Smaller peers

A history of 30,000 peers was the same byte for byte for the 118 s that were compared, after all but the last row. The catalogs were compared on a small doubling.
The figures are from heap profiles, or by arithmetic where marked. A profile of 30,000 peers is good to about 150 bytes a row.

| Change | Bytes a peer before | After |
|---|---|---|
| Successive blocks of a list share their bodies and renewals | 2,700 | 1,000 |
| A heartbeat is kept as it travels, and its witnesses share it. Attackers pack theirs | 3,000 | 1,900 |
| The caches' meters have a duration for a time, and grow by quarters | 2,150 | 1,400 |
| Mute hosts likewise, and are kept by value | 1,700 | 1,030 |
| A timer's time is 8 bytes, and only in the heap (arithmetic) | 2,400 | 1,200 |
| `rpc.Endpoint` and `nat.Monitor` each fit a smaller size class (arithmetic) | 4,700 | 4,000 |
| Gates forget quiet sources one by one (in 8e1dd95e) | 810 to 1,000 | **970, so it was taken out** |
| The leaves of one list: 2 bytes each, and a catalog | 3,400 | 1,300 |

The last row counts twice at full size, where a column is as long as a zone. It took three tries.

| A list has for each leaf | Bytes a peer | Verdict |
|---|---|---|
| A pointer to a shared leaf, with a copy of its block's header | 3,000 | The leaves themselves took 1,200 |
| A pointer to a shared leaf of 16 bytes (8e1dd95e) | 2,050 | It left `world` at about 100 GiB, with 800 million pointers to mark |
| **A number in the zone's catalog** (f7b6c615) | 1,300 | Kept |

I first rejected numbers, since nothing would free the leaves. But whole catalogs can be freed: when one is full, each peer moves its leaves to the next. If peers disagree so much that the next fills too, as in a doubling,
they go back to 16 bytes a leaf. No zone of `world` filled a catalog of 65,000 in 215 s. Newcomers and real nodes always have plain rows.

I also guessed wrongly that a full column would double the blocks. Every member is in one column at any size, so they were already counted.

What is left is flat: 3.0 kB of copies, 14 kB of the parts' own structures, 2 kB of open polls, and about 1 kB each of passes, gates and the publisher's two entries.
To make the publisher's or the repairer's parts on demand would have gained a few hundred bytes each, and was not tried.

## Time

| Change | Gain by itself |
|---|---|
| Votes, homes and witnesses stay on the stack. A peer whose disk will never be read does not write its lists down. Smaller things | Garbage fell from 9.6 to 6.9 kB a peer-second, all together |
| Reading a peer's five busiest structures ahead of each event | 6% in one comparison, and 4% with two more structures. That is hardly above the noise |
| Building with `-pgo` and a profile of `world` | 3%, in two pairs of runs that differed by 14% between cores. Not the default, since it recompiles everything |
| 1,024 shards at full size, in place of 256 | By arithmetic, 4% less waiting for the last shard on 30 cores. Not measured |

The profile is flat, and is mostly cache misses. A collection costs 1.3 core-seconds a GiB at 1 GiB, and 1.5 to 2.3 at 12 GiB. Setting up 500,000 peers took 72 s on 8 crowded cores, of which about 8 s were serial.

## A crowd of newcomers

| `doubling` at `scale=0.3`, so 1,500 peers to 3,000, at f7b6c615 | Live KiB a peer | In proportion, for 100,000 |
|---|---|---|
| 48 s after the wave began | 155 | 15 GiB |
| Five minutes later | 133 | 13 GiB |
| 2 s after half have come back from the power cut, by a heap profile | 310 | 30 GiB |

So a doubling of 50,000 should fit in 30 GiB, at about 20 resident. **The power cut after it should not**: it would take about 38 resident, much of it for open requests and packets under way. That is a long way to extrapolate, and lists are three times as long there.

This run also showed a fault in the keeper. It had the runtime's collector off and looked only between windows, and all 1,500 peers restart in one window. The process reached 7.3 GiB under a limit of 1.4.
The runtime now keeps a limit of its own, a tenth higher. A shortened run with the same power cut then peaked at 1.40 GiB under a limit of 1.27.

## The full size, as it went

The run was at 2471e7dd, built with `-pgo`, on 28 threads with `GOMEMLIMIT=98GiB`. Tests ran on the other cores for much of the time. [Its report](world-67-seconds.txt) is simulated, and **cut short**:
I ended it after 48 minutes, at 67 of its 120 measured seconds, because the machine was needed.

| | Extrapolated | Measured |
|---|---|---|
| Resident at 70 s, GiB | 85 | 83, and 87 at 95 s |
| Minutes for the whole run | 49 to 53 | 10 for the set-up and warm-up, and then one for every 2 s. That points to 70, and about 17 more for the follow-ups |

So memory was foreseen well, and time was too hopeful once more. The simulation stood still for the collector for 22 of its 47 minutes. It collected five times a minute, since `mostRoom` allows only a tenth of the limit for garbage,
although 11 to 28 GiB more were free. A larger share is the first thing to try. Between collections only 6 to 15 cores were busy for some seconds, which I did not trace.

The p99 of the lookups that succeeded was 3.8 s in the first 10 s, when no cache is warm, and 740 ms after that. All 383 publishes that were not saved had been overtaken by their owner's next publish of the same key. The load updates the most popular key
dozens of times a second. Such a call could instead end with the publish that overtook it.

## The second try

`mostRoom` now allows 15% of the limit for garbage. The run was at 20993b8b, on 28 threads with `GOMEMLIMIT=98GiB`, and had the machine nearly to itself. [It stopped by itself](world-92-seconds.txt) at 92 of its 120 measured seconds.

| Virtual time, with 30 s of warm-up | Real minutes | GiB live | GiB resident | Minutes stood still |
|---|---|---|---|---|
| 32 s | 6 | 57.4 | 80.9 | 1 |
| 60 s | 15 | 63.8 | 88.0 | 4 |
| 98 s | 27 | 69.1 | 94.1 | 8 |
| 120 s | 36 | 72.2 | 97.2 | 11 |

It reached the first try's end in 27 minutes and not 48. Little of that can be credited to the larger room: with the same setting on another machine, beside other work, 86 s had taken 30 minutes.

I had watched the time and overlooked the memory. Live data grows by 0.14 GiB in each virtual second, so it would be 76.5 GiB at the end, and it can fill only three quarters of the limit. That points to 105 GiB and 48 minutes, before the follow-ups.
To fit in 100 GiB, each peer must shed about 1.5 kB. What grows was not profiled. Every bound but the count of lookups was met, and the overtaken publishes of the first try are gone.

## The third try, which reached the end

Nothing was changed but the limit and the threads: 9bff4781, `GOMEMLIMIT=106GiB`, 30 threads. Real networks of 40 to 140 nodes ran beside it for most of the time. [It passed](../docs/runs/world.txt), with all 8 bounds met and no violation.

| Virtual time, with 30 s of warm-up | Real minutes | GiB live | GiB resident | Minutes stood still |
|---|---|---|---|---|
| 31 s | 6 | 56.0 | 81.5 | 1 |
| 80 s | 21 | 67.0 | 92.0 | 6 |
| 122 s | 39 | 72.5 | 99.4 | 12 |
| 150 s, the end of the load | 52 | 75.9 | 103.6 | 16 |
| 156 s | 54 | 71.1 | 103.7 | 17 |
| 210 s, the end of the follow-ups | 71 | 72.3 | 103.8 | 22 |

The second try's estimate of 76.5 GiB live and 105 resident was close. The aims of 100 GiB and an hour are **missed**, by 4 GiB and 13 minutes. The follow-ups alone took 19 minutes.
Live data fell by 4.8 GiB within 6 s of the load's end, so that much probably belongs to lookups that are open or have just ended. That is the first place to look for the 3 GiB that must go.

The p99 is 813 ms against an aim of 700. It was 843 after 92 s, which fits the first try's finding that the first 10 s, with cold caches, are the slowest.
