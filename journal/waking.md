# What a real process spends, and what of that was waste

This goes on from [cost.md](cost.md). Among 50,000 real nodes the profile was flat, with 42% in system calls and waking. The aims were twice the lookups per CPU-second of 29c9538,
13 ms for a lookup among strangers, and 30 for a publish. **All three are still missed.** A datagram's own path had almost nothing left to give.
The waste was elsewhere: in timers, in the start of each command, and in a status that grows with the lists. All figures are from real processes on virtual machines.

## Measuring a few percent

Runs in turn differ by a fifth with nothing changed. So for small changes up to four builds ran *side by side,* as 12 nodes each of one network of 48, on three cores.
A scratch script took each group's processor time for each datagram that it received. Two groups of one build agree to about 1% for holders and 2% when idle. Each comparison was made once, unless it has several figures.

## The floor

| A process that is woken for each datagram, and answers it | µs |
|---|---|
| An echo in C, with blocking calls | 30 |
| An echo in Go, with package net and one thread | 99 |
| A holder, which also opens, looks up and seals | 92 |

They ran at the same time. A holder makes four system calls for a request: two to wait, one to receive and one to send. The rest of its time is spread over hundreds of functions.
Even one-line functions take half a microsecond there, which points to cold caches and address translation, and not to instructions.

An idle member receives 2.4 datagrams a second, and its timers wake it 1.35 times. A third of those wake-ups send nothing.

## Each change by itself

| Change | Before | After | |
|---|---|---|---|
| A timer of the kernel's for the core's deadline (56b865c8) | 672 µs and 9.6 thread switches for an idle second | 582 and 5.4 | Kept |
| The program is mapped in huge pages (6cb91f7e) | 95 µs a request | 90, for 1.4 MiB more that all nodes share | Kept |
| One pattern for lists of keys is compiled late (6292c8a9) | 13.7 ms of CPU to start a command | 9.4, where 29c9538 has 8.4. A node has 1 MiB less | Kept |
| The search for a record's repeats skips ahead (2fa8859d) | 0.5% of the profile | Not measured by itself | Kept |
| The heap is in huge pages | 95 µs a request, and 7.3 MiB | 88, and 10.0 MiB | Not worth the memory |
| A flat table of opened boxes, shared keys without a pointer, and an allocation less (8834e878) | 111.4 µs a request | 110.7 | Removed |
| Profile-guided optimization | 115.2 and 114.6 µs a request | 115.9 and 115.5. An idle second went from 819 to 769 | Not worth building everything twice |
| `fdatasync`, on an ext4 without a journal | 142.5 µs for each datagram of a publish | 140.7 | Left. It may gain more with a journal |
| `GOGC=400` | 97.9 µs a request | 97.7 | Left |
| Signatures in batches of 9 or 24, in a loop | 41 µs each | 33 and 32, with 3.8 kB of garbage each | Left |

Each of Go's timers wakes the runtime's monitor thread too, and `strace` showed that thread napping five times before it slept again. The kernel's timer pays only in a process that sleeps.
With the 1,000 nodes of `make peers` in one process it took an idle second from 0.54 ms to 0.61, so that benchmark keeps Go's timers, as it has sockets of its own.

## The status

`Node.Status` counts every listed member, under the core's lock. That is nothing in a devnet, and about 5 ms among 2 million. It showed in the profile of `make bench-cold`, since the collector's pacing called it after each collection.
So did the tracker two or three times for an announce, the router for each provide, and the progress of a list. `/v1/status` called it twice, and the lab asks every node for that once in 10 s.

Those callers now use `Node.Summary`, which counts nothing (b022bbea). The count itself no longer decodes addresses (e765e631).
Keeping a count for some seconds would be cheaper still, but an operator whose network has just collapsed must see that at once.

| With 17,239 members listed, ms at the node that is called | f2a0b05f | With all the kept changes |
|---|---|---|
| An announce to the tracker, with its publish | 23.9 | 10.9 |
| `/v1/status` | 10.7 | 3.5 |
| A lookup among strangers | 7.8 | 6.8 |
| A publish among strangers | 10.6 | 9.5 |
| Joining, in CPU-seconds | 3.6 | 3.2 |

The two ran at the same time, once. `make bench-cold` now has the first two rows, so that a cost which grows with the lists is seen.

## Beside 29c9538

[results.md](results-protocol-3.md#each-interface) has the table of `make bench-calls`. At f2a0b05f its worst regression was the command: 26.9 ms of CPU for a `find`, against 16.9. That was the pattern above.

`make bench` without its first part, and with 48 publishers to save time, gave these lookups per CPU-second in turn on 32 idle cores. The host was short of processors in the last run.
Part of the gain is from fewer packets, which none of these changes aimed at. The second commit also has other changes to the core.

| f2a0b05f | 376, 328, 416, 353 | 25, 39, 31 and 34 packets |
|---|---|---|
| ffcd63de | 396, 480, 481, 344 | 26, 27, 25 and 25 packets |

Scratch programs tried the rest, on three busy cores.

| | 29c9538 | Now |
|---|---|---|
| In Go, on a testnet of 50, twice: ms of CPU for a new key | 2.5, 2.8 | 2.5, 2.8 |
| an absent key | 1.4, 1.6 | 1.5, 1.6 |
| a key with 40 providers | 6.2, 7.8 | 6.9, 6.5 |
| a publish | 6.0, 6.5 | 6.4, 7.5 |
| a withdrawal | 11.0, 14.2 | 11.5, 11.3 |
| s for 500 lookups by 250 callers | 0.28, 0.39 | **0.47, 0.48** |
| A newcomer to a devnet of 30, once: s to its first lookup | 0.08 | 0.05 |
| to its first publish, and until it serves | 0.27, 0.27 | 0.46, 1.22, with 13 times the records to copy |
| s to provide and to withdraw 300 files | 3.5, 1.6 | 1.5, 1.0 |

A short burst from many callers is slower because the [pace](../docs/overload.md) starts at 400 a second. That protects holders at the default cap, so it stays.

`make surge` on one core kept 81% of a peak of 680 right answers a second, and f2a0b05f 88% of 766, once each. Other work disturbed both, and neither gave a wrong answer.

## The figures of record

Both are worse than those in cost.md, which were taken on other hosts. `make bench` gave 1.46 times 29c9538, where it had given 1.62. Its third pair of runs was made on another machine than the first two.
`make bench-cold` gave medians of 21.2 and 46.2 ms, where it had given 18.3 and 38.5, and was not run in turn with an older build.
The direct comparisons with f2a0b05f above show gains, so the hosts are the likely cause. A loss between 10387e33 and f2a0b05f, or in the core since ffcd63de, has not been ruled out.

## What is left

A lookup among strangers wakes 44 processes, each for a key exchange. Only fewer requests would reach 13 ms.
Putting all periodic timers on one beat would save an idle node about an eighth, by estimate. It changes every simulated history, and was not tried.

## Wrong guesses

I expected allocations and maps to matter, since they led the profile. They are only where the misses land.
One side-by-side run showed 8% for a change that later showed none. The likely cause is that the kernel had mapped one of the programs in huge pages and not the other, which is how that gain was found.
