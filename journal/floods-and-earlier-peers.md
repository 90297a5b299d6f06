# Floods, and the peers who were there before

Four open bugs had been put down to symmetry: a flooding host looks like a reader, a flooded member like a dead one, a victim like a departed member, and one refused caller like the next.
Each is symmetrical only to a node that remembers nothing from before. Each fix below is one small memory. All figures are from the tests in `internal/dht`, in virtual time, one run each.

| Case | The memory | Before | After |
|---|---|---|---|
| 1,000 real hosts ask every honest member once a second | The hosts that were served with a pass while the cap had room. They keep a share of their own | Lookups wait, and time out | 10 of 10 are right within 5 s |
| A flood deafens all 17 honest members, and 4 replay | The nearby clients that have shown a pass. A deaf member warns those as it does its neighbours | The old version, after two minutes | Time-outs for all of ten minutes, and the right version a minute after |
| Ten IDs are announced at a victim's address | The hosts that have never answered, and how many IDs were sought there | 2.1 to 2.5 kB/s from 20 members | 144 B/s |
| A node at the least cap is asked for 40 lookups a second | The keys that have had a turn in the last 45 s | Some keys are refused for a whole minute | None of 40 is |

## How a liar would use each

- **Regulars.** It can make a thousand hosts known before it floods, or push the honest ones out with two thousand. The node is then where it was before. Ranking hosts by how often they ask was not built, since these ask less often than a reader.
- **Warned clients.** It can push them out with 96 nearby hosts. Sybils gain nothing by warning, which they could always do. A forged address has no pass, so nothing is bounced.
- **Hosts that never answer.** It can announce IDs at an honest newcomer's address, so that the limit is in force when that starts. The newcomer's first request lifts it, and knocks are exempt. At first it took a request with a pass, and knocks were held back too. Members whom the newcomer had never asked could then, by the code, have withheld the knock that shows it to be reachable. A forged request now lifts the limit too, which only restores the old traffic.
- **Turns.** Only the node's own callers take them.

## What lost

**A limit for every silent host** would also cover one or two IDs, but members beyond a partition would then be called once a minute, and healing must take less than that. It was not built.
The limit that was built is for each sender. In a large network no member sends a victim enough to reach it, so there ten IDs still bring ten departed members' traffic. To stop that, gossip would have to test every address, and silence would then shrink lists.

**Favouring keys that have been refused for 5 s** was built first, and left 26 of 40 keys unfound for a minute. The keys that are asked for most are also refused most, so they took the new places too. It was never committed.
Letting older refusals queue for longer would be fair, but would add seconds to every lookup of an overloaded node. Making the served keys yield adds no wait.
Its cost is that while other keys want all the places, a popular key is looked up only once in 45 s. If more keys are wanted in a minute than the node can look up, some must still go without.

**A third ledger for the regulars,** with its own accounts for each source, was dropped for two shared buckets. The accounts of hosts with a pass serve as well, and take no more memory.
