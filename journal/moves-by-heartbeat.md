# Readers learn of a move from the heartbeat

## The problem
Each record had the owner's IP in it. Half an hour after a home got a new one, a library of 10,000 keys still gave the dead address for 57% of them, marked "online" (real processes, 29c9538).
The reader had just been shown a fresh heartbeat by that very owner.

## Options
| Option | Verdict |
|---|---|
| Publish faster | The time still grows with the library |
| Look up each owner's address record | A page of 20 owners would take 21 lookups. Not built |
| **Put the IPs in the heartbeat** | Chosen. It adds 8 bytes with IPv4, 27 with both versions, and no round trip |

## When a check may end
A check used to end at the first heartbeat of the last 55 seconds. A liar who answers first could then show the old address for 55 s, and the cached verdict for 10 more, which misses the minute.

| Rule | Old address for | Cost |
|---|---|---|
| The first fresh heartbeat | 65 s | None |
| Always hear every witness | 10 s | Nearly every page has an owner with a dead witness, and would wait for it. Not built |
| **The first heartbeat of the last 30 s, and otherwise every witness** | 40 s | A wait only if the first to answer has missed a heartbeat |

The times are arithmetic. `TestLiarsWhoAnswerFirstCannotHideAMoveForAMinute` holds the last to 40 s, with one slow honest witness, in every phase of the cache.

Heartbeats are now dated and judged by the agreed time. By local clocks, an owner that is 40 s fast would give liars 40 s more, and a heartbeat could not be compared with a record's time of issue.
The price is that liars who are most of a peer's last 31 polls can shift its heartbeats, which readers then treat like those of a wrong clock.

## Measured
One run on real processes at 7a246b1: 80 members on two cores, a round trip of 100 ms, the default upload cap during the move, and one owner of 100,000 keys. No member lied.
The owner noticed its move after 11 s. The times count from then, and each row is a random sample.

| Reader | When | Answers with the new address |
|---|---|---|
| `?online=true` | 2 s | 100 of 100 |
| `?online=true` | 20 s | 100 of 100 |
| `?online=true` | 60 s | 300 of 300 |
| `find`, the router and the tracker | 72 to 83 s | 100 of 100 each |
| `peer` | 83 s | 20 of 20 |
| A lookup that does not ask who is online | 70 s | 0 of 100 |

The last row shows that the heartbeat alone did it. The first try, with 2,000 keys, gave 21 of 300: the old publisher still signed its addresses filled in, which left readers nothing to fill.

## "Offline" stays
The design review proposed to report only "seen" and "not seen", since a peer beyond a partition cannot be told from one that has stopped. The API has three values, and clients sort by them, so it keeps them.
What is promised instead is that `false` costs an owner only its place on the page. Four tests that were expected to fail now hold it to that.
