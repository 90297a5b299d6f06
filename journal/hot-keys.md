# Hot keys: caches that must prove as much as holders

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
