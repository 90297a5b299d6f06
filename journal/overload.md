# Overload: an open fault

## What happened
promise-1k on real processes passed with nothing missed (18dd3b3: p50 297 ms, p99 686 ms). The next run (ef508c5, same seed) shared
its 32 cores with about twice as much other work, and collapsed. The firewall's delay queue ran 2 s late at the median and 8 s at
worst, and dropped 21% of 62 million packets. That is far outside the scenario, so its latencies mean nothing. Two things in it do:

| | Passing run | Starved run |
|---|---|---|
| A peer sends for its table | 1,689 B/s | 30,348 B/s |
| and for renewals | 24 B/s | 46,455 B/s |
| Sybils in tables | 21% | 62% |
| Violations | none | 1 stale, 34 false_saved, 184 lost |

**Peers made the overload worse.** A walk that hears nothing asks up to 256 peers, and background work started such walks by the
clock, however many were still out. Table searches are now limited to three at once. Renewals still run eight at once, and retry.

**Slowness cost right answers, and it must not.** When replies take longer than the 3 s for which they are taken, honest peers look
dead. The attackers' processes did less work for each packet, and presumably answered in time more often. Tables filled with them,
and publishes were called saved on eight Sybils' receipts. The `lost` ones are lookups that timed out for a minute.

## It feeds itself
On four 2-core machines (147cd2e), 800 joins in three minutes filled the cores, and the network did not recover when they were over.
Each machine was offered 23,000 packets a second, and every publish failed. Two nodes that we sampled sent 185 and 198 packets a second
for their tables, and none for anything else. [machines.md](machines.md) has three more such runs.

## What is left to do
The simulator's links lose packets but do not queue them, so it cannot show this yet. It needs that first. Then a peer that loses
most of its contacts at once should distrust those who remain for longer than it now does, and its renewals should slow down together.
