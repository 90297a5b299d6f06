# Liars about absences, and a soak that runs through the night

All figures are simulated, and each run was made once. The core changed between them, so each names its commit.

## The problem

The rule for absences asks neighbours whether they stayed, what they owe and what they have lost. Each of those answers can be a lie, and the lab's attackers knew none of them. The soak could not test the rule either:
its seeds last minutes, and a member takes half an hour to lapse.

## The lies

[attackers.md](../docs/attackers.md) describes `owe`, `drip`, `vouch` and `lost`. The older `owe` called itself unsettled, which made it harmless to the new rule. It now claims to have stayed.

| Scenario | Lie | Commit | Saved keys settled within 5 s | Shown within 5 s | Absent keys answered within 5 s |
|---|---|---|---|---|---|
| `promise-liars` | the older `owe` | 48d5d43a | 100% of 51,403 | 100% | 99.8% |
| `promise-liars` | `owe` | 095f89d7 | 100% of 51,403 | 100% | 99.9% |
| `deployed-liars`, for 10 minutes | the older `owe` | 48d5d43a | 100% of 5,156 | 100% | 65% |
| `deployed-liars` | `drip` | just before 095f89d7 | 99.991% of 23,550 | 100% | 63% |
| `deployed-liars` | `lost` | just before 095f89d7 | 100% of 23,550 | 100% | 48% |
| `night`, all nine hours | the older `owe` | 48d5d43a | 99.974% of 34,869 | 99.974% | |
| `night` | `drip` | about 62d691ff | 99.954% of 34,826 | 99.979% | |
| `night` | `vouch` | about 62d691ff | 99.988% of 34,838 | 99.988% | |

Where half of the members say that they are unsure, a third to a half of the absent keys time out. That was so before, and is a limit.

In `night` with `drip`, 12 of 3,636 keys were ever unconfirmed, for 8 s at the median and 24 s at most. About six honest members of a home have stayed there, which is enough for readers. That run has not been repeated since readers who are back themselves ask for eight.

It is far worse when nine honest members in ten are off, among 120 nodes (2b5aff50, cut short 7 minutes into the morning). The liars are then most of the members all night. In the morning 19% of the lookups settled, and 99.7% were shown within 5 s.
Over the whole run 889 of 1,040 keys were unconfirmed at some time, for 2 minutes at the median and 51 at most, and 777 had not been seen to settle.

## Three or eight

A reader settles if a few replicas have no doubt, however many others do. Sybils who vouch argue for a high number, and Sybils who doubt for a low one.

| Sure replicas that are enough | `deployed-liars` with `lost`: settled within 5 s | Liars it takes to vouch for old disks |
|---|---|---|
| 3 | 100% | 3 |
| 8 | 95.6%, in 5 minutes. With `owe` it was 99.2%, and one record counted as lost | 8 |
| **3, or 8 if the reader's own records may be old** | **100%** | 8 for such a reader, and 3 for any other |

No count of answers tells the two cases apart, so the reader needs evidence of its own. Having started lately would not do, since 15% of the readers have under ordinary churn. A member's own doubt is rare there, and common after a night.
A client behind a router has no such doubt, and goes by three.

## What the soak of nights found

| Seed | What happened | Outcome |
|---|---|---|
| 2000037 | A suspend stops the monotonic clock, so two hours passed for a short absence, and the members denied what others had saved | Fixed. It has a test and a mutant |
| 2000070, 2001061 | Liars who only owed kept a new community from signing, and its publishes stormed | Fixed in the rule |
| 2001131 | Members on backups stopped saying so before their absence had ended, so one counted under 8 possible signers. There was no liar | Fixed. The seed is kept |
| 2001065 | Members kept each other in an inherited doubt, though nobody had a reason of its own | Fixed in the rule |
| 2001000 | The lab took a newcomer that met nobody for the founder of a new community | The lab's fault, and fixed |
| 2000055, 2001013, 2001027 | Those who saved a record were mostly new to those who came back | A limit |
| Most of the rest | Liars vouched while every honest holder was off | A limit. The soak names this cause, and the seed still fails |

The name `only_liars` says who could answer, and not that the liars are to blame. It was also given to 2001013 and 5045, which fail for other reasons.

## What the new rule costs

These are the same seeds on both builds, judged by the same checker. The low seeds have up to 120 peers, and those at home up to 100.

| Seeds | Build | Failed | Lookups settled | Shown within 5 s | Absent keys answered | Publishes saved |
|---|---|---|---|---|---|---|
| 84 from 3000 | 48d5d43a | 0 | 96.45% | 95.88% | 66.6% | 95.18% |
| | 7f5a3a86 | 0 | 96.50% | 96.09% | 67.0% | 94.59% |
| 15 from 1003000 | 48d5d43a | 1 | 96.94% | 95.81% | 67.4% | 98.75% |
| | about a38437ad | 1 | 96.63% | 96.04% | 58.1% | 98.68% |
| 100 from 2000000 | 48d5d43a | 31 | 96.77% | 96.63% | 88.4% | 82.69% |
| | about 62d691ff | 14 | 90.78% | 96.78% | 76.2% | 82.01% |

The old build met weaker liars: it had only the older `owe`, and its `vouch` and `lost` withheld. So in clubs the rule turns 6% of the lookups from settled to unconfirmed, and shows as many records as before.

Fresh seeds came to 143 from 4000 with no failure, 31 from 5000 with three, and 139 clubs from 2001000 with 26. That is far short of 500 of each kind, and none was run on the last commit.
