# Hot keys: caches that must prove as much as holders

This page is about the first core, at 4aabb97. [caches.md](caches.md) has the present design.

All figures are simulated, from a cut-down hot-key in which a key with 1,000 providers goes from nothing to 340 lookups a second.
The designs that failed were not committed.

## The problem
Every reader of a key asks the same twenty homes, and a full page is several datagrams. Kademlia caches along the path, and a
reader believes the first cache that it meets. Here one cache in five is a liar, and an update must show within a minute.

## The design
A peer that is often asked the way to a key looks it up itself every 8 s, and answers from that. A reader needs as many paths to
caches as it would to holders, so a stale one convinces nobody. Answers carry their age, and none over 35 s is taken. That holds a
steady load easily. The hard part is the onset, when the caches need the very holders that the readers are swamping.

| At the onset, holders | Result |
|---|---|
| hold requests until there is room | collapse for 15 s, and 27 publishes falsely saved |
| say "hot, try again" | livelock: 2 to 68% success |
| are shielded by peers that pass requests through | 22% success |
| are spared by readers | worse than that |
| **ration records, and always confirm** | 99.98% success, steady after 5 to 7 s, busiest peer 593 packets a second |

I took the livelock for a matter of pacing, and tuned pauses to no effect. The cause was that a retry cost as much as a first try.
Now a reader fetches the records that it has heard of before it walks again, and an answer leaves out what the asker has. So the
second walk needs only confirmations, which are no longer than a refusal. Caches also fill in turn, the nearest first.

## At full size
The first run of `hot-key` as written, with 4,400 lookups a second over all keys, missed two bounds and gave one stale answer. The
cut-down runs had one key, and had been over in 15 s. These rows have its warm-up cut to 20 s, but for the second.

| | Target's p99, ms | Others' p99 | Busiest peer, packets/s | Stale |
|---|---|---|---|---|
| 1cf9214 | 3,149 | 3,722 | 1,315 | 1 |
| go round a few caches that are filling, and never settle while most paths are turned away (ab17a45) | 2,994 | 3,206 | 1,251 | 0 |
| send a warm key's readers to the caches around its home | 2,142 | 2,249 | 1,248 | 0 |

- **The worst keys were not the hottest.** At about 100 lookups a second, the peers that readers start from see one a second, which is
  just too few to keep a cache. The onset filled those caches, and half a minute later they lapsed one by one. Readers then met too few
  to count, fell back on the holders, were told "hot", and on their next try had every peer on the way start a cache. Keeping all
  those caches fresh would take more lookups than the readers make. Now such a peer only names the ring around the home first.
- **I took the busiest peer for a holder**, and it did not move whatever I did to the caches. It was a newcomer, searching for its
  table in its first ten seconds. The same figure was in promise-50k all along.
- I did not trace the stale answer. My guess is a third try that took "hot" for silence, and settled on the Sybils who were left.

## After the table was widened
[More cells for the second hop](world.md#packets-cells-for-the-second-hop) bring every path closer to the holders, and `hot-key` failed: its target's p99 was 2,861 ms, and the busiest peer had 1,048 packets a second.
These are runs of 55 s without a warm-up, each row adding to the one before. The bounds are 2,500 and 1,000.

| | Seed 20: target's p99 ms, busiest peer | Seed 102 |
|---|---|---|
| the narrower table | 2,127, 829 | 2,203, 1,093 |
| the wider one (95c5139) | 2,548, 1,046 | |
| a cache too names the ring before the home | 2,396, 1,018 | |
| and a warm peer begins its own lookups there | 2,248, 958 | 2,302, 1,182 |
| an inner cache that is filling says "hot" to outer ones | 2,246, 970 | 2,362, 1,161 |
| **a reader with a few caches opens more paths** | 1,939, 863 | 1,865, 1,100 |

The last row is the one that matters, and was there to be had all along. By arithmetic, about one reader in thirty has fewer than 8 caches among its first 16 contacts. It went on to the home and asked
all of it, several times over, where a few more contacts would have done.

**Seed 102 is still over the bound,** as it is with the narrower table. Its peak is in the first six seconds, when a key of 330 lookups a second has no caches at all. Turns that were up to four times
as long, keeping outer caches out of the home, and longer pauses between tries each took 5% off that at best. The longer turns and pauses also made readers wait longer.

**`hot-key` as written still fails** (796e90b). Its target's p99 is now 2,048 ms, but the busiest peer has 1,047 packets a second, as it had before these cures. I have yet to find out which peer that is.
