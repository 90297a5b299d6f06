# The grid: list the members, and stop guessing who is honest

All figures are simulated. [docs/design.md](../docs/design.md) describes the design that won. Most other pages of this journal are
about the core that it replaced, which is at 4aabb97.

## The problem
The first core found a key's home by a walk through strangers, and guessed from signs how many of its paths were honest. Liars helped to
write those signs. Each failing seed had added a rule, until one type had 275 methods, and attackers written from its source turned
the rules against it. [In the baseline](baseline.md), `freeze` alone leaves 11% of lookups succeeding and `bluff` alone 32%.

## Options
1. **The walk, with fewer rules and more paths** (4a9158c). A fixed number of paths, a constant patience, and no lookup settles
   before 400 ms. It is the old core less 413 lines.
2. **Zone lists, with a secret sample of each other zone.** This was the first sketch, and was not built. A sample has to be drawn again as its members leave,
   and the members that it is drawn through can capture it. That needs a second protocol with defences of its own.
3. **Zone lists and column lists.** The column is a sample of every zone that nobody chooses, and the same gossip keeps both.

| Short runs of 40 s to 2 minutes | 4aabb97 | The walk, 12 paths | The walk, 24 paths | The grid |
|---|---|---|---|---|
| promise-50k: p50, p99 ms | 507, 1,177 | 400, 435 | 400, 457 | 450, 868 |
| packets a lookup | 84 | 90 | 124 | 93 |
| p99 ms of absent keys, of publishes | 1,584, 2,370 | 1,767, 1,905 | 1,831, 1,905 | 675, 813 |
| worst-sybils without `decoy`: success, p99 ms | | | 99.96%, 2,003 | 100%, 1,493 |
| eclipse-adaptive: stale of the target's lookups | 21 of 5,963, in full | | 1 of 2,997 | 0 of 6,012 |

The grid's figures for promise-50k and eclipse-adaptive are from full runs. Each design faced its own attackers: the grid's were rewritten from its source,
and the walk's were only retimed.

**The walk has the shorter tail for keys that exist, and needs less upkeep:** 713 B/s, where the grid takes 1,156 and more once all its members renew. I had
expected its hops to make it slow. In fact most of the old tail came from the old rules.

It lost on stale answers. They fall only as packets and waits rise: 5, 1 and 0 in 2,997 with 16, 24 and 32 paths, where the aim is 1 in 100,000 and 90 packets. And a walk has no list of who
belongs in a home, so it cannot tell a home that is silent from one that is small. The rules for outages and small networks would all have had to stay.
It was not run beyond 200,000 peers, where its p99 was 504 ms.

## Decisions within the grid
- **Renewals by hash chain.** By arithmetic, signing afresh every 30 minutes costs about 2,070 B/s a member in full lists, and every 60 leaves 22% of a list dead. A renewal by a link is 24 bytes.
  The price that remains is a list of which 11% are gone or blocked. That misses the old bound of 8% on tables. It costs users one patience in nearly every lookup, and no answers.
- **One cap on the length of a whole list.** A cap for each part of it never converges, since peers that keep different members offer them to each other for ever.
- **Subnet limits when a list is used, and not when it is filled.** At admission, whoever came first could keep the honest peers of its subnet out.
- **A home is a radius, and at least the closest 24.** By count alone, an attacker's IDs push honest members out. By radius alone, chance leaves some homes with too few.
- **Twenty paths.** I began with 16. Where half of the honest peers are behind NATs the Sybils are a third of the members, and the formula then gives 4 stale answers in a million.
  Twenty give an eighteenth of that, for about 7 more packets.

## What attacks from the source found
Each of these was a wrong guess of mine about an invariant.

| Attack | What happened | What had to hold |
|---|---|---|
| Liars name one honest member at six addresses, and answer "busy" there | 61% of publishes saved | One ID counts once, and a reply without a key proves nothing |
| Fast liars name Sybils from five homes away | 84 to 92% success | Only the home votes, and the first phase reaches no further than 1.5 radii |
| Three empty replies make a newcomer's list "complete", and the network's size 1 | 20,000 packets a second | A list that is far shorter than others say is not complete |
| IDs packed at the key are everyone's closest contacts | 49 stale in 1,196 | Listers are drawn at random, and so are referrals |
| In a dense home, liars use up the 128 requests for members whom two listers name | the same runs | More of each lister's own names are asked in a dense home |
| A newcomer's first partner fills its column with Sybils, who are then its next partners | 40 stale in 220,706, all of newcomers among those traced | A young column's partners come from the zone |
| Honest peers with a narrower column say that they do not cover a request, and liars that they do | 24 stale in 56,849, while the network grew | Honest partners must be able to finish a pass |
| 31 of a newcomer's 38 seeds are Sybils, and they finish slices far faster than honest peers | 16 passes with a third of the zone missing; 12 stale in 200,000 at 40% Sybils | Passes count afresh when a list grows much |
| Most of a newcomer's bootstrap peers say that the network has 1 member. Its zone is then wider than any honest peer covers | `freeze`: 3 stale and 92 not found in 114,074 | The size is the one that fits the IDs in all lists. I had thought that too low an estimate was always safe |
| Fast liars, who are a third of the members, happen to be half of a peer's 32 polls | its patience falls to the floor, and a story test reads an old version | Patience also goes by the last 128 polls |
| Most peers become 7 s slow, and the first two replies complete a quorum | a false receipt | A publisher ends its last phase only between rounds |

## Waiting
Follow-ups first began when the lookup had ended, so each forger's claim added a round trip. Starting them at the quorum hides them in the wait for the silent. In 20 s of promise-50k
among 14,000 peers, p50 and p99 went from 452 and 932 ms to 412 and 822. Before that I had blamed slow lists, and shortened their names' patience. That alone gained 36 ms of p99 and nothing of p50.

## The first full runs
At this point the grid still failed fault tests that the first core passed: two kept soak seeds, the audit, and `brownout` with 1,351 stale answers. So it did not take over until
[those were mended](soak-grid.md) and [congestion control](overload.md) and [caches](caches.md) were built. [docs/results.md](../docs/results.md) has the present figures.

These runs are simulated, in full and on each scenario's own seed unless it says otherwise. Several cures came after them.

| Scenario | Commit | Success | p50, p99 ms | Packets | Violations, and bounds missed |
|---|---|---|---|---|---|
| replayers | b29a38d | 100% of 1,176,319 | 327, 426 | 75 | none. The first core has 11,190 stale |
| promise-1k | cbd384f | 100% of 17,226 | 354, 741 | 50 | none |
| promise-50k | 09f7ab2 | 100% of 285,232 | 450, 868 | 93 | **packets, against 90**, and p50 by 0.07 ms |
| homes | cbd384f | 100% of 113,710 | 506, 1,006 | 81 | **newcomers' p99 is 2,336 against 2,000**; 8.8% of a table is unusable, against 8% |
| long-day | cbd384f | 100% of 101,842 | 370, 712 | 50 | 10.4% of a table is unusable, against 8% |
| bad-night | cbd384f | 99.988% of 34,177 | 384, 1,429 | 60 | none |
| short-lives | cbd384f | 100% of 62,459 | 305, 468 | 48 | none |
| last-signer, its targets | 09f7ab2 | 99.991% of 11,359 | 806, 1,740 | 157 | none |
| spam, its targets | 09f7ab2 | 100% of 2,996 | 585, 1,011 | 143 | none |
| long-partition | cbd384f | **99.14%** of 19,759 | 378, 1,492 | 51 | **1 `false_saved`**, by a newcomer that had only ever reached Sybils |
| mass-failure | cbd384f | 100% of 8,985 | 557, 1,505 | 77 | **upkeep is 1,836 B/s against 1,200**, and was 5,058 at 09f7ab2; repair is 629 against 500 |
| doubling | 09f7ab2 | 100% of 68,562 | 360, 1,450 | 63 | **upkeep is 5,071 B/s against 3,000**; the busiest peer has 2,352 packets a second against 500 |
| eclipse-adaptive, its target | 09f7ab2 | 100% of 6,012 | 1,042, 1,575 | 770 | **1 stale**, of a newcomer and for another key |
| eclipse-tight, its target, 6 minutes | cbd384f | 100% of 1,793 | 919, 1,497 | 1,336 | **packets, against 600** |
| eclipse-region, its target, 6 minutes | cbd384f | 100% of 1,773 | 895, 1,457 | 1,291 | **packets, against 600**; upkeep by 5 B/s |
| worst-sybils, `freeze`, 3 minutes, no absent keys | 7ba080d | 99.994% of 120,307 | 459, 1,069 | 92 | none |
| worst-sybils, `bluff`, 90 s | b74d9cc | 100% of 56,990 | 1,051, **2,597** | 160 | **p99, against 2,000** |
| worst-sybils, mixed, 3 minutes of 20,000 peers | an early build | **71%** | 850, never | 87 | **`lost`**: popular keys' pages hold some attackers' records |

Stale answers in 100,000 lookups that could each be stale, among 24,000 peers whose Sybils replay from fast links (cbd384f, one run each):

| Sybils' share | 10% | 20% | 30% | 40% | 50% | 60% |
|---|---|---|---|---|---|---|
| The first core | 34 | 55 | 546 | 4,934 | 20,540 | 46,684 |
| The grid | 0 | 0 | 0 | 9 | 17 | 65 |
| The grid, by its formula | 0 | 0.00003 | 0.006 | 0.3 | 6 | 77 |

The formula leaves out newcomers, whose eight bootstrap peers may nearly all be Sybils. They had all of the stale answers at 40 and 50%, and four in five at 60%.
A real node with lists of full size peaked at 11.8 MiB of private memory, in one run. The core has 10,600 lines, and its largest type 43 methods.

![](../docs/figures/stale-wrong.svg)
