# Caches for hot keys

[docs/caches.md](../docs/caches.md) describes the design. This page says why it is so. All figures are simulated, and most are from one run.

## The problem
Every reader of a key asks its whole home, and a holder on a 1 Mbit/s uplink can answer about 200 a second. Among 2 million peers the busiest key has 2,500, and a quarter
of all lookups are for keys that a home could hardly bear. A cache must then be as fresh as a holder, although one in five lies, and it must give the same page.

## The designs

| Design | Built | Why it lost |
|---|---|---|
| Caches along the path, as in Kademlia and [the first core](hot-keys.md) | at 4aabb97 | A lookup in the grid has no path. That design also ordered its pages by the owners' keys, which left a real provider on 7 to 14% of first pages, and gave stale answers for owners whom honest caches did not list. |
| No caches, and holders who ration | no | By arithmetic, nine readers in ten of the busiest key are turned away. |
| The listers cache | no | It saves a round trip, but all 8,000 members of a zone must then be filled. By arithmetic, a full page every 25 s takes 430 kbit/s of each holder's uplink, whatever the demand. |
| **Groups around points that are hashed from a shared salt** | 72e3912 | Chosen. The number of caches follows the demand, and a reader asks a group just as it would a home. It costs a second round of listers. |

## What each change did

`hot-flux` is the hard case: 250 lookups a second for a key whose 2,000 providers come and go, with Sybils who replay. The last three rows are from
`--set network.nodes=16500 --set load.newcomer_share=0 --set records.per_node=0.01 --set records.address_share=0 --set load.updates_per_second=8 --set warmup=2s`, for 40 to 55 s, and each adds to the one before.

| Change | Success | Busiest peer, packets a second |
|---|---|---|
| After [the cures for an attack from the source](attack-features.md), among 10,000 peers, with a key hot from 120 lookups a second | 81.5% | 2,294 |
| The same, hot from 60 | 97.9% | 1,320 |
| A reader remembers the last pages that it read | 97.9% | 1,443 |
| It recalls them before its follow-ups, and a request pays for the spares | 97.9% | 2,016 |
| **A cache pauses for 2 s after a check that no holder answered** | 99.9% | 693 |

The failure was a collapse of the holders' uplinks, which counters in the simulator showed to have two loops.

- **Readers who had seen a newer version than their group went to the home.** Among 8,200 peers that was 11 to 82 a second, and each then saw versions that were newer still. Remembering pages about halved it there. Among 16,500 it is now 1 or 2.
- **A check that failed was not remembered,** so the next reader caused another. Checks rose from 250 a second to 1,800, of which over half failed.

The middle rows gained nothing by themselves in success, since the second loop was enough for a collapse. Before the collapse they took short pages from 38 to 6 in 15 s.

## What failed

- **Calling a key hot from 120 lookups a second.** I wanted `promise-50k`'s busiest key, at 78, to be read from its home, where it takes 88 packets and not 165. But the 200 that a holder can answer is for a key with one provider.
  A full page with its follow-ups costs several times that, so the holders were swamped before any cache was filled.
- **Leaving the latest request out of a lister's count.** It cured [false alarms at full size](world-grid.md), and made listers too slow to see a real flash crowd: the busiest peer went from 937 packets a second to 5,387. It was taken out, and the false alarms remain.
- **Acting on the advice of 7 listers and not 10.** The median wait for a hot key fell from 606 to 550 ms, and its p99 from 1,488 to 1,340. But 7 Sybils are among 20 listers in 9% of lookups, and 10 in 0.3%. It was not kept.

## What is left
A hot key costs a reader a second round of listers: about 40 packets and 250 ms. The first listers could name the group, if the reader's request carried its draw. They would have to agree on the number of groups,
since a reader that went by the majority of them could be led to a group that no honest lister had named.
