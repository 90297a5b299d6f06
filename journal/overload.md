# Overload: silence must not breed requests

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

Four real machines then collapsed in the same way, [four times](machines.md), and never came back. Sampled nodes sent 190 packets a
second for their tables, and nothing else.

## The cures
The simulator shows the storm after all, with uplinks so thin that a walk's first burst overflows them:
`lanternway-lab sim scenarios/promise-1k.toml --set start=settled --set network.uplink_kbit=40`.

- **Silence is rationed.** After 512 unanswered requests for its table, a peer sends four a second, and each answer pays for two. Walks
  stop first, so that pings and repair go on. There, upkeep fell from 34,404 to 1,743 B/s, and Sybils in tables from 98% to 20%. Lookups
  still time out at 40 kbit/s. At 200 kbit/s, 99.99% succeed.
- **A late reply is a sign of life.** It keeps a contact in the table. While over 40% of contacts' replies are late, which is more than
  Sybils could arrange, a peer begins no walk and concludes nothing. That also takes the load off.
- **A publish that most of the home ignores waits 8 s**, for the late replies to come. Without that, the first publish of an overload was
  still saved by the quick alone. `TestSlowPeersAreNotTakenForDead` caught it.

What went wrong on the way: I first stopped all upkeep while the ration was spent. Searches took each new token, so pings and repair
never ran, in just the outage that needs them. And a Fetch is answered late whenever its third peer is dead, which passed for overload.

On real machines at 40fcb5c, a partition and a paced power cut now heal. Overload by *load* still did not end when the load did, and
bad-night on machines too small for it still gave stale answers and false receipts. One cause was that a busy peer remembered only its
latest 256 overdue requests, so it never recognised the late replies. That is mended.

The other was that a queue of one to three seconds makes no reply late, and has every walk hedge. While its median round trip is over a
second, a peer now runs one walk at a time, repeats nothing and searches no cells. 240 real nodes, held to two cores, joined within a
minute and were then given 2,500 lookups a second for 25 s. Without that rule the joins alone filled the cores for good, and no lookup
succeeded. With it the queue emptied 15 s after the joins, and about 100 s after the surge; all 652 calm lookups were right, and 6 records
went unfound for a minute meanwhile. It is one run each, on a machine with other work, and has not been tried on the small machines again.

## What is left
A node does not find out its own uplink. On one under about 200 kbit/s it needs to be given its upload cap.

## A storm on the ladder
About one soak seed in fifty took a hundred times as long as the rest to simulate. Seed 2 was stopped at 19 GiB. In it two thirds of the
peers come back together under 25% loss. Each finds few others serving, and its searches miss nearly half of those, so it takes the
network for a third of its size, and every key for crowded. That alone costs four more homes. But a home that *failed* counted as
spoiled, and under loss most do, so each renewal went up all four levels. Requests in the worst 10 s, simulated, with 250 peers:

| | Renewals' Gets up the ladder | It ends |
|---|---|---|
| a table without cells measures the network from itself | 570,000, and rising | not seen to |
| and spans are stretched when the estimate jumps (my guess; not kept) | 440,000, and rising | not seen to |
| only crowded homes drive a writer higher | over 175,000 | after 50 s |
| **the first and third, and known contacts count in a sample** | 29,000 | after 20 s |

Estimates under heavy loss are still about half of the truth.
