# A holder's budget, split homes, and homes of 24 or 36

At 48d5d43a a lookup among 50,000 took 427 ms at the median and 765 at the 99th percentile, and the aim was 300 and 500. [Real nodes](where-the-time-goes.md) showed where the time went: two thirds of the slowest 1% were follow-ups.
**The aims are missed.** Even homes of 36 did not quite reach them here, and those fail under load. This page has what was gained, and why the rest is the price of the bound on stale answers.

All figures are simulated, by `lab/cuts NAME DIR`, and are p50 / p99 in ms. A row is one run on the scenario's own seed unless it says otherwise. The readings were sorted by what held them up, with throw-away tracing.
[docs/results.md](results-protocol-3.md#a-lookups-wait-and-bytes) has the outcome on three seeds.

## Each change

Each row includes those above it. Other parts of the node changed between the rows. In every row the stallers are aimed at that row's rules.

| Change | `22k` | `linger` | `worst` | Its readings of salted homes, p50 |
|---|---|---|---|---|
| None | 426 / 753 | 790 / 1,579 | 657 / 2,209 | 1,926 |
| A budget for each holder (5c836b38) | 416 / 677 | 600 / 1,008 | 574 / 2,208 | |
| Four salted homes at once, and no retry of home 0 while its elders are listed | | | 570 / 1,684 | 1,514 |
| Those homes only vote (cef81879), and the wait goes by three quantiles | | | 572 / 1,629 | 1,451 |
| The slowest of them is not waited for (2e95deff) | | | 575 / 1,599 | 1,465, and its p99 from 2,893 to 2,453 |
| Claimed owners are asked about a round sooner (32cd223e) | | | 572 / 1,459 | 1,265 |
| No retries for wrong addresses or made-up owners (36ba53fa) | | 607 / 1,018 | 567 / 1,387, probably through other changes | |

The last took the p99.9 of `linger` from 3,531 to 2,150, and the p99 of its absent keys from 1,550 to 1,039. It is the tail of 3 s that [waiting.md](waiting.md#the-best-reply) left untraced: a second try counted addresses, and not IDs, to see whether enough had answered.

## The budget

A liar says that it has more than it listed, as late as it may, and then ignores the follow-up. That took a wait and a patience. Now both requests get five sixths of a wait, and a holder whose first answer was slower is not waited for.

The first version cut the budget into what was left after the first answer, with a rule of its own for quick holders. The best liar answers at the limit either way, so one time for both requests does as well.

The budget makes the slowest honest holders count for nothing on keys that need follow-ups. `TestPlacedIDs…` now measures that case. At first it gave 8.2 × 10⁻⁶, and the formula 9.6, which is too near the bound.
Most of that came from readers whose one quantile of 128 polls was short by chance. The mean of three quantiles gives 6.7 × 10⁻⁶, and costs about 8 ms at the median.
[The design](rules/lookup.md#the-chance-of-a-stale-answer) has the table. Keys with few owners are as safe as before: 2.4 × 10⁻⁶ at worst, against 2.5.

I first let the budget apply after a second try too. A slow last survivor who makes up the quorum was then not waited for, so it now takes a lookup that has never retried.

## Why the rest is the floor

With a fifth of Sybils, a home has 16 honest members who can be heard. For 10⁻⁵, about three in four of them must be within the time. The reader does not know that time: Sybils who answer polls at once make it seem 12% shorter, and 128 polls leave 10% of noise.
The table is by the design's formula, for keys that need follow-ups. It has the worst chance over median round trips of 90 to 240 ms, and the times that the rule gives at 120 ms.

| Rule | Stale | Follow-up's time | First answers end at |
|---|---|---|---|
| No budget | 3.5 × 10⁻⁶ | 300 or more | 390 to 410 |
| **Five sixths of a wait** | 8 × 10⁻⁶ | 257 | 400 |
| Four fifths, and first answers end after 1.1 waits | 2 × 10⁻⁵ | 253 | 347 |
| The best quantile of 128 polls, without a floor | 1 × 10⁻⁵ | 276 | 368 |
| The same of 512 | 6 × 10⁻⁶ | 275 | 366 |
| Homes of 28 | 7.5 × 10⁻⁶ | 215 | 333 |
| Homes of 36 | 4 × 10⁻⁶ | 177 | 288 |

The p99 is about the sum of the last two columns. So homes of 24 cannot go much below 620 ms, and a shorter first wait would spend all the margin for 8% of the median.

| Idea | Why not |
|---|---|
| End early when few are unheard, or when the silent are known to be dead | A home whose honest members are all unheard has hardly more of those than any other. And only 2% of lookups have no member who is blocked, lost or slow. By calculation |
| Do not wait for one or two holders who say that they have more | The likeliest stale answer is the one with a single honest holder heard. It would be 4 × 10⁻⁵. By calculation |
| A first answer that makes the follow-up needless | A holder of 500 owners cannot speak of one that it was not asked about, and a liar can pose as one. A filter of versions fails too, since the liar's filter would leave that owner out |
| Send the known versions to all who have yet to answer | It costs about 16 packets, and two liars bring the follow-up back by showing a new owner late. Not built |
| End a second try once late answers make a quorum (68c605f9, reverted) | `22k` went from 677 to 663, and its p99.9 from 1,033 to 852. But a liar then chooses when the slow stop being heard, which a test rightly forbids |
| Let the wait fall to four fifths of a patience on slow lines | `deployed` went from 517 / 1,192 to 503 / 1,175, which is within the noise, and had twice as many second tries |
| A budget for caches | A liar would list other owners, for which an honest cache needs time to ask the holders. Not built |
| Shorter waits for readers who have just started | They take three hops, so they would be above the p99 in any case. They are 0.1% of `50k`, and 0.4% of `deployed` |

## Split homes

Chance makes one home in 14 dense. If decoys split it about a popular key, its readers go on to salted homes, and those were 95% of the slowest in `worst`. Such a reading heard home 0, two salted homes, two more when those disagreed, and then two rounds of follow-ups.

A home that is only split is asked in full, so it has every version. The salted homes are needed for their votes alone, and can be asked at once and briefly.

I expected the reader's uplink to be the limit, and then the late start of the follow-ups. Sparing the uplink gave 60 ms. Follow-ups during the search gave nothing for 90 more packets, since the last votes nearly always change the page, and c39d81a4 took them out.
A trace of each round showed the cause. Owners whom few list were fetched in one round, and the other holders asked about them in the next.
Giving those questions requests of their own, and not only spare room, took such readings from 1,265 to 1,159. But the key then turned hot, perhaps through the added load, and the p99 of all lookups rose to 1,661.

**Hot keys are the next tail.** With 16,000 peers and twice the load, a tenth of `worst` is read from caches. Those lookups take 1,084 / 2,567, and the p99 of all is 1,948, since a lying cache gets 600 ms in each round.

## Homes of 36

a9626720 has them, and a0a56077 takes them out. The quorum is 17, the limits on density are scaled, the wait is 0.7 of today's, and every named member gets two thirds of that. Lists are samples of a third, since a sealed request needs a whole key.

| | Homes of 24 | Homes of 36 |
|---|---|---|
| `50k` | 425 / 690, 88 packets, 29 kB | **342 / 569,** 112 packets, 41 kB |
| `deployed` | 517 / 1,192, 42 kB, 1 of 3,197 failed | **434 / 1,140,** 55 kB, 8 failed |
| `density` | 438 / 675 | **348 / 599,** but 3% of absent keys timed out |
| Its upkeep, B/s, and the simulator's memory | **2,007,** 1.26 GB | 2,400, 1.58 GB |
| `third-return`, calm | **100% succeed, 377 / 640** | 99.5%, 337 / 1,043 |
| In its outage, at its return, and after | **95.4%, 92.6%, 99.2%** | 75.2%, 80.7%, 92.4% |

The runs of `50k` and `deployed` with homes of 24 are from a quarter of an hour's commits later. Both builds of `third-return` are from before its own cures.

Homes of 36 take a fifth off the median. But every lookup asks half as many holders again, so a network that is near its upload caps has no room for an outage. A failure counts as an infinite wait, and **homes of 24 stay.**
The time-outs of absent keys and the failed pages may only show thresholds that were scaled and not derived. The load is inherent. Anyone who returns to this should also expect every holder to need half as many records again at the upgrade.

## Fair pages

`placed-large` puts 15 replayers into the homes of 60 keys with 30 owners each.

| Change | Keys that are `unfair` | Lookups that lack a senior, of 10,003 |
|---|---|---|
| The budget alone | 35 | 237 |
| The reader draws the lottery, and a dense home that is split about it goes to its salted homes (9a011dd2) | 5 | 229 |
| An owner whom both sides list keeps its place (bfaf4b76) | 7 | 17 |
| Owners whom some call seniors go ahead of the draw (6ef3efaa), measured at 36ba53fa | 7 | 0 |

I had taken the first for Q9, in which liars' seniors take the lottery's places. Most was simpler: the liars agreed about the seniors, so the home did not count as split, and their fixed second half won by its median place.
The missing seniors were lost at the salted homes, all four alike. By the code, the first holder to copy a key sets the order there, and it may have been blocked from one owner.

The reader's own draw at first dropped a senior in `deployed`, where half of the members lie and few called it one. Owners whom some call seniors now go ahead of the draw.
Three seeds of `deployed` still have three such pages in 9,736, where 48d5d43a has one. They look alike in both builds, with most of the page going to replayers, and are too few to tell the builds apart.

**What is left is Q9.** Those homes have 32 members or fewer, so the key has not been copied, and under 10 honest ones are heard. They look like a home with as many liars who list decoys. Three seats would not tell them apart either.
They would leave more places to the lottery, but only by promising three seniors where the checker demands ten, so they were not built. The elections do not cause the follow-ups: a liar gets one by saying that it has more.
