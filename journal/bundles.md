# Lookups that share datagrams

[docs/overload.md](../docs/overload.md#sharing-datagrams) says what a reader does now, and [the protocol](../docs/protocol/bundles.md) has the bytes.

Unless they say simulated, figures are from 40 real members in a network namespace, with a round trip of 100 ms, no loss and no liars. They shared up to four cores of a busy machine.
Every answer was checked. Each figure is one run.

## The problem

At the default cap a reader made 8 lookups a second, so a list of 10,000 keys took 22 minutes. Without a cap it made about 700, and 100 to 270 with 1,000 callers. `make surge` kept 48% of its peak.

A Get has 23 bytes. Its headers and padding make that 257, and a lookup sends 24 of them. The floor for asking a whole home is therefore 550 bytes a key, or 170 keys a second at the cap.

## Options

| Option | Verdict |
|---|---|
| Only charge the cap what a lookup sends | By arithmetic, 16 to 18 lookups a second. Done too, but not enough. |
| A bulk lookup with its own message and logic | Not built. The rules for liars, sources and crowds would be written twice. |
| No padding for a request that shows a pass | Not built. It gives 26 a second by arithmetic. A pass is in the clear and never runs out, and a stale one would shorten replies without a word. |
| **Package rpc puts queued requests for one peer in one datagram** | Kept. No lookup can tell, since each request keeps the room that it would have paid for. |

A reader without a ticket pads its bundle, and the reply brings one. Asking for the ticket first would cost a round trip with each stranger.

## What each step gave

| Step | Capped list, keys a second | Uncapped, 1,000 callers, lookups a second |
|---|---|---|
| Before | 7.2 | 100 to 270 |
| Bundles and convoys (9e73f2a1), once lists kept their turns | 87 to 102 | 175 to 277, with 250,000 datagrams dropped by the socket |
| A convoy grows while it shares, waits while replies do, and the socket has 4 MiB (aae6a3ca) | | 354 to 441, with none dropped |
| The collector leaves room for open calls (e45cacb8) | 101 | 1,920 to 1,940 |

The last figure includes [spot checks](cost.md#spot-checks), for about a tenth of the lookups, to judge by the bytes.

**The collector was the largest step.** A node's ceiling of 48 MiB is meant for strangers' records, but it counts stacks too. With 1,000 connections the collector ran all the time, and took 60% of the core.
The price is memory while the calls are open: 160 MiB with 1,000 callers at full speed.

**One core was enough.** I expected to have to open boxes and verify signatures on other cores. A shared lookup costs the reader 0.35 ms, against 1.3 alone.

## Three collapses

In each, lookups lost their quorum through the reader's own haste, and then asked listers and further members, which costs about six times as much.

**Holders at their caps.** An uncapped reader made 122 keys a second among capped holders, and 105 of 3,000 timed out. Holders refuse and make no queue, so the window sees nothing.

| Simulated, with holders at half the default cap | Result |
|---|---|
| A pace that falls when a third of a home says busy | It fell from 458 to 164 a second, and lookups still timed out. They had gone on to listers, and sent 16 kB each. |
| And refused requests are sent once more after 250 ms, unseen by the lookup | It settles at 243, with 0.8 kB each and no time-out |

The real run then made 366 a second, all right.

**The mean of what lookups send** first set a convoy's length. Any retries raised it, so convoys became short just when sharing was needed. A convoy now begins its lookups one by one, and looks at whom they ask.

**A small socket.** This machine grants 4 MiB, and most Linux systems a twentieth of that. I tried it late, with a build that asks for only 212,992 bytes and makes no spot checks.

| With that socket | List, keys a second | 1,000 callers | Datagrams dropped | Timed out |
|---|---|---|---|---|
| Before | 442 | 468 | 248,000 | 572 |
| The kernel's count of drops shortens convoys, and their requests are sent again (fe42f3df) | 945 | 972, 1,014 | 626 | 0 |

So such a machine reaches about 1,000 a second. A queue in the node's own memory might give the rest, and was not built. Other systems do not report drops, and were not tried.

## Wrong guesses

- I took away a list's unused turns whenever more than a few were free. A convoy gives back 40 at once, so lists ran at 64 to 80 keys a second. Turns now go only when nobody has lacked one for 1.5 s.
- Any list lookup that had waited 3 s became a single call. A long queue then promoted them one at a time, unshared. That now happens only when no convoy of a list has begun for 3 s.

## The surge

Nothing was built for it. On one core at dc2acd5c, the 50 nodes carried 481 lookups a second one at a time. Overload makes queues, and queues make bundles, so they carry more when pushed.

| Offered, times that | 1 | 1.5 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Right answers a second | 461 | 651 | 814 | 742 | 733 | 799 |

None was wrong. The p99 was 185 ms 10 s after the load, and back at its calm 12 ms only after 40 s.

## A lasting rise of round trips

120 ms more on every path took a node from 79 lookups a second to 5, for two minutes. [Measuring afresh at the least window](loss-and-recovery.md#patience-stuck-after-an-overload) had been turned down, since it takes queues for distance.
On a link of 100 kbit/s even the least window is 200 ms of the peer's own queue, so it first lets all its requests land. Others' queues cannot be told apart, so the rise is bounded.
The node now makes 60 a second in its first six seconds of work after the step, and 78 a minute later.

Patience no longer stuck when I came to it. Simulated at half size, `opening-day` meets its bounds at 10387e33, with a p50 of 280 ms. That run has no shortage of processors, and the real one was not repeated.

## Not measured

Lists under loss or among liars, and in networks of more than one zone. A list that has fewer keys than the network has homes shares no Gets.
