# Who is online

## The problem

A provider that had shut down was listed like a live one for 24 hours, and `peer` said where it "can be reached now". At 30% churn an hour a peer stays for 3.3 hours and its record for a day, so in the long run
seven records in eight belong to someone who has left. A program that tries them in order spends most of its time on timeouts.

Half of the providers are behind NATs and cannot be asked. The tracker's records do not even have the node's own address.

## The options

The costs are reckoned, for 2 million peers with 30 records each.

| | Standing cost | A check | Why not |
|---|---|---|---|
| Ping the address in the record | none | 2 datagrams | It fails behind NATs, and lets any owner aim every reader at a victim. |
| Short lifetimes, or heartbeats to each key's holders | 720 datagrams a minute for each peer, 2.3 kB/s | free | It is twice all other upkeep, and grows with a peer's library. |
| A one-minute address record | a publish a minute, over 200 B/s | a lookup, 90 datagrams | It writes to 24 disks a minute for each peer. |
| A relay passes the reader's challenge on | keep-alives and their replies | 3 round trips | A challenge cannot be cached, so a popular provider would answer every reader once for each relay. It also depends on how long the NAT keeps a mapping. |
| Every peer sends signed heartbeats to its neighbours | 70 B/s for every peer | 2 round trips | It adds 6% to a member's upkeep, which is over its bound already. |
| **Clients send them, and a member's are fetched on demand** | **70 B/s for a client, nothing for a member** | **2 or 3 round trips** | Chosen. |

The price of the choice is that it reads clocks. A heartbeat that is off by more than 55 seconds counts only by the word of most witnesses.

The witnesses stand around the peer's position, and not around the point of its address record. A peer lists only its own zone, so those are the only members whom it knows without a lookup, and who know it if it is a member.

## What was measured

All of this is simulated. `scenarios/online-day.toml` has 30% churn, owners who leave, half of the honest peers behind NATs, 20% Sybils who deny, replay, forge and stall, and up to 100 providers for a key. This run had 300 peers and 0.3 lookups a second:

| | |
|---|---|
| Lookups for keys with a provider online | 13,827 |
| The first record was such a provider's | 99.75% |
| Wait for the first provider known to be online, p50 and p99 | 126 ms, 707 ms |
| Wait for the answer, p50 and p99 | 692 ms, 1,900 ms |
| Packets for each, and those that checking added | 480, 369 |
| Live owners called offline, and unknown | 0.07%, 0.07% |
| Departed owners called online, and unknown | 0%, 0.66% |

Of the 34 misses, 32 began with a provider who had left within the last 65 seconds. The answer's p99 is the point at which a search stops waiting for its last checks, so it says only that someone had been found by then.
The cost is that of the popular keys, which have a full page to check and often several more. A key with one provider adds 16 packets.

With 14,000 peers, which is more than one zone, and a tenth of them killed, the first record was right in 99.78% of 1,788 answers. The first provider was known to be online after 190 ms, with a p99 of 459 ms. Checking added
171 packets and 37 kB. Live owners were called offline 0.03% of the time, and departed ones unknown 5%.

In `homes.toml` with 1,000 peers, a member's upkeep was 625 B/s with heartbeats and 622 without. New members send them for their first 5 minutes.

On real processes behind masquerading routers, a provider was marked offline 63 seconds after it was stopped or killed.

## Wrong guesses, and what is left

- **Witnesses that change with time** looked like the defence against IDs placed beside a victim. They are none: a pool of IDs large enough to be closest to one point is closest to any. Taking everyone within a radius, as homes do, is one.
- **A crowd could be shown to the victim alone,** in gossip. Its heartbeats then went to Sybils, while readers asked the honest witnesses, who had heard nothing. So a peer that sees a crowd around itself also asks others who its witnesses are.
- **A short wait for every witness** would let three quick liars beat the honest ones, who are still fetching a slow member's heartbeat. A member is among its own witnesses, so the reader gives that one a second more, which covers them all.
- **Reading further pages one after another** takes a lookup and a round of checks for each, about a second. Five pages would not fit in 2 seconds, which is why they are read in strands.
- A peer that is still joining a large network has no listers, and says `null` of everyone. It has no witnesses either, so for its first minute it may look offline.
- Checks do not go through the caches of a hot key. The witnesses of its earliest providers, and those providers themselves if they are members, get a small request from every reader who asks who is online.
- With 1,000 providers of whom only one or two are online, 13 pages will mostly miss them. Holders would have to know who is online to do better.
