# Shadows: a lottery for cells, and no credit for what a liar shows

All figures are simulated. "The model" is `internal/lookup/world_test.go`: real tables and walks among 50,000 peers, with no messages
and no churn. It does 10,000 walks in seconds, where the simulator takes minutes. In it every liar names accomplices and passes for a
holder, and a walk is *fooled* if it settles without hearing an honest one. "10,000 x 0.8" is so many IDs, so many to a share.

## The problem
[The adaptive attacker](adaptive.md) spread its 10,000 IDs thinly over a quarter of the network, and 7.4% of its target's lookups were
stale (223 of 2,997; 58 publishes falsely saved). There were three causes, and I had guessed only the first.

**1. The nearest peer can be robbed.** Each ID beside an honest peer halves its share of the secret points, so 44% of the IDs there
held 24% of the cells. A cell is now drawn by a secret hash among the peers within about four shares of its point. The hash stands in
for the low bits of the distance, so the winner's distance is still a sample of the network's size, and the search is the same search.
That alone took stale answers to 25 of 2,997.

**2. A liar's path counted for more than an honest one.** An honest peer 1,000 shares away knows one peer in the home, and a liar
names eight. The doubt credited each path with what it showed, so the walk stopped when its liars had finished. At 42% honest, a
reckoned 10⁻⁵ was really 1%, even when the density was known. I found this only by working out why the model disagreed with the sum.
A far peer is now followed until its leads leave 0.3 of its doubt, and is never credited with less.

**3. The density could be hidden.** IDs in the largest gaps have no company, and swell the size estimate that they are compared with.
A cell now keeps its *span*, the distance that holds 8 peers, which does not depend on where they stand. A region is compared with
the sparsest eighth of the table. The walk's trust in every lead is divided by the result.

| In the model | Ordinary walk: requests; p50, p99 ms | Fooled per 10,000, at 10,000 x 0.4 | x 0.6 | x 0.8 |
|---|---|---|---|---|
| the lottery alone | 38; 357, 821 | 120 | | 358 |
| and always waiting for every path | 40; 496, 901 | 33 | | 118 |
| or a doubt of 10⁻⁷ instead | 38; 333, 736 | 110 | | 485 |
| density by contacts' own reports, and waiting | 37; 474, 891 | 13 | | 95 |
| density by spans, and waiting | 38; 481, 913 | 3 | | 108 |
| spans, and credit capped | 47; 442, 951 | 1 | 19 | 0 of 3,333 |
| **and against the sparsest eighth** | 44; 446, 966 | 0 of 15,000 | 0.7 | 0 of 2,500 |

The rows have 4,000 to 20,000 walks each, on three or four networks, and small constants differ between them. Only the last was committed.

## What lost
- **Asking contacts how dense their neighbourhood is.** Each knows that to 12%, for nothing. But a third of the contacts saying "dense"
  in an attack cannot be told from a fifth saying so as a lie. With Sybils crying it everywhere, a walk took 152 requests.
- **Always waiting for every path.** It adds a third to the median, and the capped credit gains more. A walk waits only where the
  excess is over 1.1.
- **Opening more paths the longer a walk takes**, to win back the tail. The p99 went from 1,169 to 1,404 ms, since each further Sybil
  is another claim to follow up. What did win it back, from 2,038 ms, was to stop following a peer after two of its leads have failed.
- **Spans as absolute distances.** After a partition, the old ones looked dense beside the new size. Holders lifted every record, and
  bad-night's repair went from 642 to 3,681 B/s. They are kept in shares.

## What it costs
20 seconds of 50,000 peers under the brief's conditions, before and after: 79 packets a lookup and 99; p50 417 and 529 ms; p99 1,031 and
1,251 ms. That is paid by every key, for an attack on one. I found no way round it: an attacker who adds a fifth more IDs everywhere
cannot be seen, and then a third of all peers are liars. [Cheaper rules](paths.md) do as well at exactly 20%, and would lose here.

## The other tactics
On 10,000 peers, with 865 lookups of the target each:

| Tactic | Before | Cause | Cure | After |
|---|---|---|---|---|
| ladder | 4,631 packets | 3 cramped paths squared the doubt | with an honest doubt that is not needed | 1,454 |
| ladder, trap, writers, readers | 1 to 23 innocent keys falsely saved | a key at the edge of a pack never heard of the honest peers inside it | canvass the home first | none; trap not rerun |
| alarm | others' p99 6.4 s | a third of the paths could raise it, and liars begin 36% | it takes half | 2.6 s |
| hot | 96.8% | three criers among caches kept a reader retrying | from the third try it takes three fifths of the paths | 100% |
| flicker | 98.7% | one cache that was filling kept a walk hoping until its deadline | a bug | 100% |

`readers` and `unsigned` still keep a key from being *saved*, though it is found. See [the threat model](../docs/threat-model.md).

## The whole scenario: a miss
The short runs had no stale answer in 2,997, and the model about one in 20,000. `eclipse-adaptive` as written had **17 in 6,012**
(ab17a45). Both of the former use tables that were settled on the truth. Half of the stale readers were newcomers, who make 8% of
the lookups and had found their contacts by real searches.

A search has two or three paths, and among shadows more than half are captured. The cell then goes to a Sybil, and its span looks
ordinary, so the table is worse there and does not know it. The next newcomer builds on such tables. By arithmetic, honest peers keep
their share only with about six paths, and with fewer they dwindle to nothing over some hours.

So a span now lengthens only slowly, a search takes the word of its first peers that a region is dense, and searches there have about
three times the paths. With 2,000 shadows among 10,000 peers, after 12 minutes of four times the usual churn:

| | Stale, of 2,123 | Upkeep, B/s | Upkeep with no shadows, at 5,000 peers and the usual churn |
|---|---|---|---|
| 62317b0 | 10 | 2,564 | 709 |
| searching harder | 2 | 3,569 | 729 |

It stays, since a stale answer breaks a promise and upkeep does not. It does not close the hole, and it takes the scenario further
past its bound on upkeep. [The results](../docs/results.md) have the latest runs. What I would try next is a smaller table, searched
with more care, since what a region's share depends on is the paths in each search and not the number of searches.

## The rest of the hole
At 497ecff the whole scenario had 4 stale answers in 6,012, and an upkeep of 1,906 B/s. I had put them down to tables that drift, and
meant to build a smaller one. Printing every walk that heard no honest holder showed four plainer faults instead.

| Who was fooled | Cause | Cure |
|---|---|---|
| A newcomer inside the region, with no honest peer among its 48 closest | Its one walk for neighbours was captured, and every later one began at those neighbours | Those walks begin all over the table, and are repeated while it is young |
| A newcomer outside it | Cells that it had yet to search counted as ordinary, and hid the few that were dense | Only searched cells count, and the wide buckets fill sooner |
| An old peer whose table had just grown a bucket | Neighbours that moved into cells had no span, so members of a pack passed for loners | They take the span that the neighbours showed |
| An old peer, by chance | Sybils never leave, so under churn they hold 65% of the cells where they are 56% of the peers | What is over an excess of 1.25 counts twice |

The last took walks that heard at most two honest holders from 13 in 5,871 to 1, for 320 packets in place of 227. My first form of it
had no ceiling, and 64 paths were then too few to settle some walks.

Searching harder had been overdone. With 2,000 shadows among 10,000 peers and four times the churn:

| Doubt of a search in a dense region | Requests | Honest winners (44% are due) | Upkeep B/s |
|---|---|---|---|
| a tenth of the usual | 39 | 42% | 2,717 |
| a third | 29 | 41% | 2,408 |
| two thirds | 22 | 41% | 2,212 |

It is now a half. An ordinary search takes 8 requests.

## The siege
[The rewritten attacker](adaptive.md) then packed the home, blended its other IDs in around it, and made 43 of 6,010 lookups stale.
Honest peers vouch for nobody in a pack, so only liars' paths succeed there, and a walk opens paths until enough have. The doubt
multiplies the successes and ignores the failures, so it cannot see that. What should have seen it was the alarm, but that took half
of the paths, and the honest had 45%.

- **Letting each warning raise the doubt** is the textbook test between two hypotheses. By arithmetic it tells nothing where liars are
  half of the paths, so I did not build it.
- **Asking the packed peers whether they exist** fails against a pack that ignores readers. Not built.
- **Heeding fewer warnings where the region is dense** was chosen: two fifths, falling to any four at an excess of 1.4. With a witness
  from beyond the ring credited like any far peer, that left 3 stale, all of the third kind above. With that mended there were none in
  6,010, nor at a sixth of the density.

It was paid for under `alarm`, where a fifth of all peers cry "crowded" about every key: other lookups' p99 went from 2.6 to 4.7 s.
And the attacker thinned its siege to stay under the new share, and had 6 stale in 277.

**A vote cannot settle it.** Under the thin siege about 36% of a fooled walk's paths warn, and under `alarm` 36% of any walk's do. So
the reader has to look at the ladder either way, and the cure was to make looking cheap. It had been slow because a ladder's empty home
was heard out to the last peer, and then some liar had claimed to hold the key. Now 6 bare witnesses end that walk. Walks fooled in the
model, of 2,000, with the IDs to a share in the home and around it:

| The reader goes to the ladder on | 10, 0.2 | 4, 0.2 | 2, 0.2 | 1.4, 0.2 | Ordinary walks that go, of 2,000 |
|---|---|---|---|---|---|
| two fifths of its paths | 51 | 18 | 13 | 17 | 0 |
| 4 paths with a crowd of 5 | 0 | 0 | 13 | 17 | 1 |
| **4 paths with a crowd of 4** | 0 | 0 | 2 | 17 | 3 |
| 3 paths with a crowd of 4 | 0 | 0 | 1 | 14 | 16 |

In the simulator the thin siege then had none stale in 724, and `alarm`'s p99 fell to 2.2 s, for 152 packets a lookup in place of 106.

## What is left: the creep
The last column shows no sign at all. With its IDs spread evenly over the whole key space, the attacker is a third of all peers, and
nothing can show that. A few more in the home, no more than chance might put there, make it half. Each path is then a liar's with chance
0.66 where the walk reckons 0.44, and fourteen paths make that 1 in 300 where it reckons 1 in 100,000. Fooled in the model, of 4,000, with the last rule above:

| | 0.6, 0.2 | 1, 0.2 | 1.4, 0.2 | Ordinary walk: requests; p50, p99 ms |
|---|---|---|---|---|
| nothing more | 30 | 32 | 27 | 43; 435, 909 |
| less trust for each of a crowd | 13 | 27 | 11 | 44; 431, 943 |
| no witness beyond a home and a half | 22 | 29 | 22 | 44; 434, 907 |
| more paths once 4 have seen a crowd of 3 | 25 | 33 | 3 | 44; 434, 1,028 |
| always wait for every path | 2 | 9 | 8 | 45; 650, 1,059 |
| all but the fourth together | 0 | 4 | 2 | 47; 661, 1,058 |

None closes it, and what comes nearest adds half to every median. With no sign to go by, only more paths for every key help. These have 40 IDs at 1 to a
share and 9,960 at 0.2, on four networks, and liars who pass for holders at any distance (64eeb47):

| The doubt that a walk may leave | Fooled, of 12,000 | Ordinary walk: requests; p50, p99 ms |
|---|---|---|
| **10⁻⁵** | 194 | 43; 435, 953 |
| 10⁻⁷ | 24 | 59; 454, 912 |
| 10⁻¹⁰ | 2 | 84; 480, 974 |

So twice the requests make it a hundred times rarer, for little more waiting, and still do not end it. `promise-50k` allows 130 packets where a lookup takes 99, and even 10⁻⁷ would go over.
I also thought of asking the peers in the home whom no witness names. Witnesses who name truly, behind first hops that do not, leave no such peers, so I did not build it.

The promises are for a fifth of the IDs, so I left it, and made it the attacker's default, which `eclipse-adaptive` therefore fails:
19 and 25 stale answers in about 6,000 on two seeds, and one false receipt (c63d8f6). It meets every other bound.
