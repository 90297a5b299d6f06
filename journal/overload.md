# Overload

[docs/overload.md](../docs/overload.md) says what a peer does. This page says why. Figures are simulated unless they say real, and most are
from scenarios that were scaled down: `brownout` with 600 peers, and `thin-uplinks` with 400. [The first core's story](#the-first-core) is at the end.

## Wrong answers

The grid began with no congestion control. In `brownout` it gave 1,351 stale answers and 2 false receipts, each peer sent 40 kB/s, and it had not recovered
five minutes after the cause had gone. Slowness led to a wrong answer in five ways.

1. At its deadline a lookup settled on whoever had answered.
2. The last phase asks up to 96 members, of whom 19 are Sybils, so they made a quorum.
3. A wait ended while honest replies lay unread in the peer's own socket, behind the Sybils'.
4. A `busy` counted as a sign that the network was answering.
5. A publisher took three quick silences for death.

**Slow and dead cannot always be told apart.** A fifth who are fast, a fifth who are slow and the rest dead look the same whichever fifth is the Sybils. So every
rule here rests on a share that Sybils cannot make up, 40%, and on time. We considered:

| Evidence of slowness | Verdict |
|---|---|
| The peer's own backlog | Kept. It is immediate, and when all machines are starved it is enough by itself. |
| Late replies to polls | Kept, from 40% of all polls. The median of those that were answered belongs to `freeze` Sybils once most honest peers are dead. |
| Late replies to any request | No. The attacker decides how many of those there are, which is how the first core was frozen. |
| Requests that still come from silent members | No. Sybils can send all that we get, and an honest member asks us too seldom. |
| Waiting longer | Kept: 25 s before a silent poll counts as dead. It must be over 20 s for slow peers, and leave a last survivor found within 60. |

At first 40% was the only bar. `make audit` then had 96% of its real lookups right, since its exodus leaves just under 40%, and every newcomer timed out for its first half minute.
So a lookup that has asked many takes a smaller share, if that is clearly more than a fifth. The audit's other slow lookups were lists of several pages, each with a last phase of 3.3 s.

One story has 11 of 12 peers die, and expects the very next lookup to succeed. That is the same picture as 11 slow peers and a Sybil. It passes because its
record is seconds old, and such a record cannot be stale whoever shows it. An older one times out for half a minute.

## Warnings

With only some machines starved, the quick peers keep the others' sockets full. Replies are then 51 s late and nine in ten are dropped, which looks like death to everyone who asks.
The false receipts that I looked at came about 50 s after the onset: after silence had counted as death, and before the first late reply.

| Option | Verdict |
|---|---|
| Never pass over more than 11 listed members | Right by construction. But by arithmetic a fifth of all publishes would not be saved for half an hour after half of the members had died. |
| Wait a minute before silence counts | It only moves the limit from 10 packets a second to 4, and makes every partition dearer. |
| Mark every request of an overloaded peer | It takes 7 to 30 s to be heard, and Sybils decide how many requests a peer gets. |
| **An overloaded member warns its 48 closest** | It can still send. The signers of a home have heard within seconds, and tell the publisher. |

Only the last was built, and a publisher then needed a quarter of the neighbours' warnings where it now needs 4. These are 9,500 lookups and 1,300 publishes in each run of `brownout`, with 600 peers and `--set event.0.share=`:

| Share that is starved | 0.5 | 0.7 | 0.85 |
|---|---|---|---|
| Before | 7 false receipts | 6 false receipts | not run |
| Publishers heed warnings | none | 5 stale | 1 stale |
| and 40% of the neighbours make a peer strained, on two seeds | none, none | 2 stale, none | none, none |

The last row also halves what a peer sends at 0.7, from 7.5 to 3.8 kB/s. It costs availability while the overload lasts: 8% of lookups succeed there, where 26% did.
The two stale answers that are left probably came from homes in which only Sybils answered. At 56% starved and 33% lying the two cases overlap, and a lower bar would let Sybils stop lookups on a calm network.

Real nodes then showed two more ways ([the audit](audit-grid.md)), and both now have a story test.

- **One home that is slow** shows in no poll and, if its links are at fault, in no warning. A publisher passed over 14 such members in 2 s. It now waits 22 s before it passes over more than 11 on any day.
- **A reader whose own uplink is full, or whose key's home is starved,** settled on a copy that a distant member had kept since an outage. Such a copy now counts only when nothing suggests overload.

**A peer that joins during a brownout** hears only Sybils, completes its 16 comparisons with them, and afterwards trusted a list of a fifth of the members for minutes. That gave stale answers or a false receipt
on 3 of 6 seeds of `brownout`. A list is now compared afresh when a bootstrap peer shows it more than 6 members that it lacks, and 1 of 7 seeds fails. That one has a false receipt from a newcomer while the brownout lasts.
The cure is incomplete, since quick liars can finish the new comparisons too before an honest partner is drawn. Joining again when a bootstrap peer first answers did nothing: they had answered, late, long before.

## The window

| Option | Verdict |
|---|---|
| Go by loss | A sixth of the listed members are always silent, and after an accident most are. |
| Go by the median round trip of all replies | Round trips differ by more than the 100 ms that we look for, and a crowd around a key would own the median. |
| Go by the median of fresh polls | With a third Sybils, no threshold both ignores them when they are late and notices a queue when they are fast. |
| **Ping members again, and compare each with itself** | Honest echoes agree, so the liars are a clear minority either way. |

With endless work behind an uplink with a deep buffer, a peer sends 98% or more of what the link carries, at 100 kbit/s, 1 Mbit/s and 10 Mbit/s. Its packets queue for 90 to 120 ms at the median
(`go test ./internal/dht/rpc -run Uplink -v`).

What went wrong on the way:

- **The first window made 100 kbit/s worse**: 86% of lookups succeeded, where 99.9% had with no control, at 194 packets each. Echoes on a timer found the queue empty between bursts, so the window grew
  until every burst overflowed. They now follow bursts. And the peer blamed its own drops on others, took over their keys, and filled the link with repair.
- **Silent requests kept their room for a whole patience**, so a small window stalled with the link idle. They keep it for 300 ms, and the measured queue.
- **Echoes called for echoes.** Five a second from every peer were enough to keep `brownout` starved by themselves.
- **After a mass death the Sybils had all the echoes**, since silence is no vote. Users' calls then go outside the window.
- **I began with a window of 256 kB**, so as to disturb nothing. But a newcomer's slowest lookups were those whose requests queued behind its own joining. With 20 kB their p99 fell from 2,129 to 1,357 ms (`homes`, 3,000 peers).

## Upkeep after an accident

| `mass-failure`, in bytes a second | Renewals | Repair | All upkeep |
|---|---|---|---|
| With the window | 950 | 624 | 1,880 |
| A saved version is offered again without a publish's proof, and the radius widens in a round every two minutes | 250 | 476 | 1,028 |

I guessed that the 16 passes made a restart dear. They are a tenth of a join. The cost was that the list on disk was a third short, since it was written only when it had grown by half.

## Real processes

All figures here are real, from virtual machines whose packets go through tunnels on the same cores. [docs/runs](../docs/runs/README.md) has the reports.

| At 5425d51, on three seeds | Success, % | Calm p50, ms | Calm p99, ms | Publishes' p99, s | Upkeep, B/s |
|---|---|---|---|---|---|
| `bad-night`, five machines of 2 cores | 99.73, 99.73, 99.71 | 465, 448, 452 | 1,085, 1,035, 1,013 | 15.5, 14.7, 13.3 | 1,747, 1,687, 1,723 |
| `promise-1k`, ten of them | 99.99, 100, 100 | 628, 585, 591 | 1,188, 1,152, 1,130 | 1.5 each | 601, 581, 543 |

Both meet their `[expect]`, with no violation. Two faults showed only here, because the simulator has no kernel stamps and its timers are never late.

- **A lookup could hang until its deadline.** A wait that had just ended came to life again when the next datagram showed a backlog, and no timer was left to end it. Before the cure 20 of
  46,000 calm lookups in `bad-night` timed out, and none has since.
- **The lab's delays passed for a backlog**, which made every lookup about 120 ms longer. [That was the lab's fault](firewall.md#a-delay-that-passed-for-a-backlog). With it `promise-1k` missed its p50, at 669 and 672 ms.

**Five machines are too few for `promise-1k`.** Its 1,000 joins in 27 s and 5,000 publishes in 45 s fill ten cores. On all three seeds the lab stopped the run as a storm. Left to go on, the cores stayed full for 110 s after the
last of those publishes, and then had room again. Two fifths of the first publishes failed, and 96% of lookups succeeded. No answer was wrong. Ten machines are nearly full during the setup too.

**Waits stay long for minutes after an overload.** The p50 of `promise-1k` is close to its bound of 650 ms, where the simulator has 340, and falls slowly through the run. The likely cause is that patience goes by the median of 128 polls,
most of them taken while the peer joined, and a routine poll replaces one every 6 s.

**Slow publishes are not only the partition's.** Of those over 5 s in `bad-night`, about 60% began in the partition, and a third in the 40 s from the power cut.

### A surge

`make surge` first kept 43% of its peak, although no lookup that was taken on failed. A profile at five times the capacity had a quarter of the core in HTTP, most of it for turning calls away, and a sixth in the collector.
The collector's pace is tight above 3 MiB, which is meant for long lists, and waiting calls can take that much too. So an overloaded node now collects at a pace of 300%, under the same ceiling of 48 MiB. It then takes about twice the memory.

| Right answers a second in two steps at five times the capacity | As it was | `GOGC=100` | `GOGC=200` |
|---|---|---|---|
| one machine | 483, 560 | 706, 666 | |
| another | 567, 465 | | 675, 930 |

Nine runs since have kept 39 to 79%, with a median of 59, so **the bound of 70% is not shown**. All had their calm p99 again in 10 s. These cores are not quiet: a fixed piece of work on the nodes' core took from 0.71 to 1.16 ms
within a few minutes, and the right answers rose and fell with it. The bound compares the best step with the worst, so it takes in all of that, and so do the figures above. It needs a machine with cores of its own. But a call that is turned away costs about a twentieth of a lookup, so even there
five times the capacity can leave little over 80%.

### Beside libp2p on one core

Of [500 lookups](../docs/runs/peers-one-core.txt), libp2p found 489, 144 and 357, with 19, 41 and 31% of its packets late. We found 500 each time, at three times its rate, with at most 4% late. Beside two busy loops we found 500 with 30% late, and 398 with 74%.
On one seed 45% of packets were late while we published, and 303 of 500 publishes were saved. libp2p saved 182 there.

## What is left

- **Some machines starved, and the rest not** can still give a stale answer. [See above](#warnings).
- **Publishes in `bad-night` have a p99 of 19 s**, and the aim is 5. The small side of its partition hears 41% of the members, and until the silence is 25 s old that could be slowness. Without the publisher's rule the p99 is 5.1 s,
  and starved machines cause false receipts. We chose the receipts.
- **`doubling` misses its bound on upkeep.** Every newcomer fetches 9,000 announcements and every other peer 4,500, and a request must be a third as long as its reply. That alone is 2,000 B/s of the 3,000. A token that
  proves the asker's address would save the padding, which is about 200.
- **At 10 packets a second**, which is little more than the load needs, 41% of lookups succeed, and 50 records went unfound for a minute.
- Replies to others are limited only by the upload cap.

## The first core

### What happened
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

### It feeds itself
On four 2-core machines (147cd2e), 800 joins in three minutes filled the cores, and the network did not recover when they were over.
Each machine was offered 23,000 packets a second, and every publish failed. Two nodes that we sampled sent 185 and 198 packets a second
for their tables, and none for anything else. [machines.md](machines.md) has three more such runs.

Four real machines then collapsed in the same way, [four times](machines.md), and never came back. Sampled nodes sent 190 packets a
second for their tables, and nothing else.

### The cures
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

### What was left
A node does not find out its own uplink. On one under about 200 kbit/s it needs to be given its upload cap.

### A storm on the ladder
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

## A burst of polls that pushed out its own history

A change to the filters of gossip gave `TestWhileHonestPeersAreSlowALookupIsRightOrTimesOut` new dice, and **a reader returned an outdated version** 11 s after all honest peers had become 7 s slow. Ten other seeds passed.

A poll's silence counts as a death only after 25 s, unless the gauge has no room to remember so many. The reader had sent 188 polls in those 11 s, and the gauge holds 128. So it took the share of living members for 34%, and dropped the late replies that would have shown otherwise.

While under 40% answer, a peer now sends no more than its routine polls once 64 have yet to ripen. In the same history it had then sent 89, took all members for alive, and had seen late replies. The test is unchanged.

## Three changes to the scheduler

Each was measured by itself, on six cores of a busy machine.

### Freeing the room of requests without a reply

Those kept their room in the window for 300 ms, however near the peers were. The change keeps it for 2.5 median round trips, if that is less. Its test fails without it.

| `router shared` in `make bench-calls`, three real runs in turn | Without | With |
|---|---|---|
| p99, ms | 198, 244, 52 | 42, 39, 60 |
| p50, ms | 14.1, 12.1, 18.8 | 17.3, 13.4, 17.8 |

Short simulations of `promise-1k`, `hot-key` and `starved` with 1,000 peers gave the same figures with and without it.
In one of `thin-uplinks` with 300, the lookups' p99 went from 2.65 to 2.57 s, but their far tail from 3.8 to 6.0 s, and the slowest of 85 absent keys from 2.4 to 3.2 s.
A peer with no answered poll has a median of zero, and frees that room after 2.5 ms. It would be better to keep 300 ms there. For that and for the tail it is not in the product. Its commit is 13c47313.

### A share of a full cap for users' calls

This gives calls a fifth of the cap, and is not in the product. Its commit is 99cfafcc. Without it, the call in its test has not ended after 10 s. The four short simulations did not change.
Both runs of `10000-many` were cut short, at different times, so they do not show whether it passes.

| Simulated | Without, for 212 of 240 s | With, for 218 |
|---|---|---|
| The targets' success | 97.3% | 100.0% |
| That of other lookups | 99.1% | 99.8% |

The core's tests were not run on it. `TestAJobThatIsOverSendsNothingMoreAndIsNeverBegun` fails with it unless its backlog is made of lookups, since calls then pass upkeep.

### Counting silence under a short backlog

A peer would warn its neighbours, and excuse silence, only if its socket overflows or its backlog exceeds any patience. This is meant for [`lost` in `rush`](audit-quiet.md#what-is-left).
It is not in the product, and was not measured. Packets can be [late before they reach a socket](late-is-not-dead.md), so a short backlog may be the only sign of overload. It first needs those runs, with no more wrong answers.
