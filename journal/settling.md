# Settling: when a lookup has heard enough

All figures are simulated.

## The problem
A signature shows that a record was once true. It cannot show that there is no newer one, and a Sybil that replays an old
version is quicker than the honest holders as often as not. So the first record cannot end a lookup. Nor can agreement, which
Sybils have plenty of. Waiting for all of the closest 20 is safe, and nearly always waits out a dead or blocked peer.

## The rule
A lookup is settled when both hold:

- The chance that all its [paths](paths.md) met liars is under one in 100,000.
- Ten peers in the key's home have shown that they hold it, and they outnumber those who are missing there.

Short of ten, it hears out the whole home, and squares the doubt. That is why not-found takes 940 ms where a record takes 263.
The newest verified version wins, so one honest holder outweighs any number who replay.

promise-1k with 10 updates and 200 lookups a second, changing only `answering` in `internal/peer/search.go`:

| Doubt | Holders | Missed, of 34,354 | Of those, stale | p50, p99 ms | Packets |
|---|---|---|---|---|---|
| 1e-2 | 1 | 10 | 4 | 182, 626 | 12 |
| 1e-3 | 6 | 0 | 0 | 239, 617 | 21 |
| 1e-5 | 1 | 0 | 0 | 204, 523 | 28 |
| **1e-5** | **10** | 1 | 0 | 262, 560 | 35 |
| 1e-5 | 16 | 0 | 0 | 332, 1,923 | 56 |

More doubt is cheaper and no quicker at the 99th percentile, since fewer paths are fewer hedges. A run this short cannot tell
the middle three rows apart by their errors. The ten holders are for what the doubt leaves out: an honest holder who missed the
update, as after a partition. They cost 58 ms and 7 packets. Sixteen is more than many homes have alive and honest.

## Other rules
Three rivals were put into the core of fef3376, and given [the same run](paths.md#the-paths-alone) of 10,000 peers, which has the
command. Each opens the same paths, and differs in when it stops.

| Settled when | Commit | Stale, of 34,000 | p50, p99 ms | Packets | Upkeep B/s |
|---|---|---|---|---|---|
| a valid record has come | 20954cb | **1,550** | 85, never | 44 | 530 |
| the closest 20 have answered | 91f5539 | 0 | 999, **1,920** | 95 | 528 |
| ten holders have answered | d993770 | 0 | 244, 496 | 72 | 525 |
| ten holders have, and the doubt is low | fef3376 | 0 | 331, 749 | 70 | 527 |

Against `replay` alone the first record was stale 4,541 times. Against `stall` alone the closest 20 took 2,246 ms at the 99th
percentile, and the rule 1,180.

**A fixed quorum is quicker, and at the brief's 20% I could not make it err.** It broke no promise against `replay` or `misroute` alone,
on `bad-night`, or in small tight and regional eclipses. At 50,000 peers against `replay` its p99 was 379 ms against 766, in 114,000
lookups. With 35% Sybils who replay, on three seeds, it gave 10 stale answers in 102,436 and the rule gave 1.

So waiting for the doubt costs 250 to 390 ms at the 99th percentile and no packets, and buys a margin for homes that have ten Sybils.
It stays, because a late answer costs time and a stale one breaks a promise. If the wait ever matters more, this is where to get it.

## A publisher hears thirteen
On seed 102 of `long-day` one publish of 43,295 was falsely saved, in a calm (94ddd24). Chance had put 11 Sybils within 33 shares of its key, where 7 are usual. They were all
8 signers, and at the run's end five of the publisher's six closest contacts. One in 100,000 is what the doubt allows, and these runs make 130,000 publishes. But a fooled
reader errs once, and a fooled publisher loses its record for good.

Sybils who fool a walk must also make up its quorum by themselves, and each one more is much less likely. In [the model](shadows.md), among 3,000 peers, with the doubt
raised to 0.03 so that there is something to count:

| Quorum | Fooled, of 40,000 | At 10⁻⁵: requests; p50, p99 ms |
|---|---|---|
| 10 | 11 | 26; 273, 627 |
| 12 | 1 | 29; 286, 618 |
| **13** | 0 | 30; 288, 626 |
| 14 | 0 | 31; 294, 670 |

So a publisher now waits for 13, and readers stay at 10. Any change deals that seed's cards again, so its passing now proves nothing; the table is the evidence.

I first meant to walk again whenever the 8th signer is far from the key. But an ordinary 8th signer is as far out as the 13th peer, and forgers can fill a gap with
names. By arithmetic it gained tenfold at best, for a new rule. It was not built.

## Claims are free
Holders list versions, which are short, and send the records that fit. A version that was listed and not sent is asked for after
the walk. At 50,000 peers 98% of walks were over in 800 ms, and yet the 99th percentile of lookups was twice that. I tuned the
walk for some time before taking the behaviours away one by one:

| | p50 | p99 | p99.9 ms | Packets |
|---|---|---|---|---|
| without `forge` | 382 | 730 | 1,009 | 74 |
| with it, following up every claim (1b1d4d7) | 456 | 1,590 | 2,654 | 78 |
| with it, ignoring an answer that claims and shows nothing (18dd3b3) | 403 | 909 | 2,121 | 76 |

A liar can still send one true record beside its claim, and then stall. That costs the reader two waits, about 600 ms, and cannot
be refused: it is also how a lone honest holder looks when a packet is lost.
