# One rule for both sides of a partition

This follows [split.md](split.md). Figures are simulated unless they say otherwise, and "before" is 1b7f746a.

## The problem

Five ways to a false "not found" in a partition were open: liars on both sides, the first seconds, a reader that had just started, many newcomers, and a lucky sample in a check of who is online.
At the same time, keys without records timed out after a third of the members had left. The reader had four bars, chosen by the network's size and its own age.

The writer's bar was a share of the listed members, and the reader's a share of those who usually answer. So their overlap depended on the day. Where everyone answers it was 7%, which liars bridge.
Where three quarters usually do it was far more than is needed, which cost the time-outs.

## What cannot be had

A writer must save when half of the members are off. A reader should answer when a third have left. A third who are cut off, with a fifth of liars, are more than half. So one partition sends the writer the first outage's datagrams
and the reader the second's, and one of the three demands has to go. `TestAThirdWhoHaveLeftLookLikeASideThatSavesUntilTheyLapse` plays it.

| Option | Verdict |
|---|---|
| One bar of 60% for both | Not built. It is the simplest, but nothing is saved while half are off, which the brief and several fault tests demand |
| End the reader's doubt after two minutes | Not built. It only moves the false denials to the third minute. The lapse of the silent is already that rule, at 12 minutes or more |
| A writer waits until readers' polls have turned | Not built. That is half a minute for each publish in any outage |
| A census for every page, at any size | Not built. It would double the packets of an ordinary lookup |
| **The reader's bar follows from the writer's: the missing and a fifth of liars must be under 45%** | Chosen. It is 75% where all usually answer, and 57% where 85% do. A test goes through every split of 33 to 192 members |

## Each change by itself

| Change | Why | Gain or cost |
|---|---|---|
| The bar | As above | 36 members with 20% liars, after a third have left: 47, 2 and 45% of the keys without records were answered on three seeds, and now 83, 48 and 94%. With a restart or replacement every 8 s: 64, 99.6 and 82%, and now 98, 100 and 95%. Both were measured with the next three rows in place |
| A Pong says what share usually answers | A new reader assumed 85%, and a side of 70% passed | young-reader. It also let the node's second check of a shard's denials go |
| A count is fresh for a second, and "not found" among up to 192 members always takes one. So does any whole page among up to 64 | Polls and counts were from before the partition | first-seconds. An occasional lookup among 36 members takes about 85 packets where it took 60 |
| A sample must clear its bar by three standard deviations, for readers, writers and checks of who is online | Each had its own margin | Q8 falls from 1 in 40 to 1 in 500, by arithmetic |
| Newcomers are discounted by the growth that members report | Seniority took five minutes, so in a young network nobody had it | With the bar alone, soak seed 5045 went from 5 denials to 50. This took it to 1 |
| The silent replicas are asked again with each wave of pings | The census came after the lookup, and a partition healed in between | Most of the denials left in that scenario. A new test had 5 of 24 readers deny the key |
| A new peer takes the usual share from its first polls' replies | Newcomers repeated the assumed 85% to readers, and outvoted those who knew | Seed 5045 passes |
| A new peer learns a higher share at once | `shards/partition.py` cuts a network that is a minute old | On real processes, from 4,845 denials to none. Before all this it had 25 |

## What it costs

| Run | Before | After |
|---|---|---|
| 50 calm members, 5 lookups a second among them: packets and bytes for each | 54 and 12 kB | 137 and 22 kB, at the same p99 |
| The same with 400 a second, which share counts | 52 and 11 kB, at a p99 of 0.52 s | 61 and 12 kB, at 0.77 s |
| `peak-failure` with 1,000 peers, seed 76: keys without records that are answered, and their p99 in the outage | 99.4% and 2.07 s | 99.7% and 2.15 s |
| Packets for a lookup in that outage | 153 | 179 |

At first every count that showed no split lapsed after a second. In an outage that took 211 packets a lookup, and `third-return` missed its bounds for want of upload. A count that shows an outage now stands for ten seconds, and a close call asks 576 members
where it asked 384. The first 75 s of `third-return` then pass, with 99.26 and 99.17% where 99 is demanded. A partition that begins during an outage can go unseen for those ten seconds.

That was still worse than before, so two more changes followed for networks of over 192. A reader that has counted within ten seconds goes by its own requests if they show no fall, and no bar is above 70.5% of the usual share.
That share was chosen to lie between `third-return` and the test with liars on both sides, and leaves a narrow limit. My first form took an unfinished census for a recent one, which that test caught. The figures are from before that was mended.

| Run | Before | After |
|---|---|---|
| `third-return`, first 75 s: saved keys in the outage and the return, and keys without records | 99.62, 99.49 and 98.70% | 99.02, 99.14 and 98.37% |
| Its outage on seed 7 | 99.38% | 99.36% |
| `peak-failure` as above: keys without records, their p99, and packets | 99.4%, 2.07 s and 153 | 99.6%, 2.16 s and 172 |

A small network could be spared most pings by counting the lookup's own answers, and by asking only the others. That was not built.

## Histories through shards

These are real processes on four cores, with 65 honest members, 16 liars, a partition, restored disks and a restart of the busy node. Its threshold for shards was lowered, so that a light load started them.

| Build | Seed | Wrong answers | What failed |
|---|---|---|---|
| With the race detector, on full cores | 4471903 | None, and no race | A third of the healed lookups, nearly all refused as busy. 7 calls were overdue, and 42 pages short |
| Without | 9120457 | None | 43 of 2,244 healed lookups of saved keys. Those that were listed were refused as busy, after the restart. 13 pages were short |

## What I got wrong

- I took the lower bar for safe because the arithmetic was. The old bar's slack had been hiding two errors of measurement, the newcomers and the assumed 85%, and each gave many more denials until it was mended.
- I first asked the silent again only if the lookup's own requests showed a fall. The new test's key had most of its holders on the readers' side, and failed.

## What is left

- A third who leave cost a part of the keys without records until they lapse, and more than a third cost all. That is the limit above. Soak seed 11523, where two thirds are dead, is such a case.
- Among over 192 members everything is a sample, and from 65 on a page with records takes no census. Both are in [the limits](../docs/limits.md), though more pings would make them rarer.
- A light client, and a newcomer without its list, take no census and go by their own requests and an assumed 85%.

## What the whole suite found

The suite had not run on these changes. Five tests of hand-overs and soak seed 12402 failed, and a script on real nodes still had denials. **The figures above for 50 calm members are of a census for every page, which is gone again.**

| Fault | Cause | Cure |
|---|---|---|
| After three partitions, the large side of a fourth denied 25 of 62 saved records on real nodes | For minutes after a partition its polls were still in the window, but no longer a Fall. The usual share went from 100% to 92%, and the bar with it | Polls from before the end of a Fall do not count. The script passed once on real nodes at 6d605227. A cut that is just too small to be a Fall still lowers the share |
| A partition during an outage went unseen for ten seconds | The count of the outage stood | Among up to 64 members none stands. Seed 12402 passes again, which is probably chance: its last honest members had lost each other |
| With 8 of 54 members gone for good, no record settled after a night | [The count of absentees](absentees.md) had become one for the whole network, also for the doubt about versions | That doubt goes by those near the key again. So 8 members who are alone at night, and not all near a key, can save an update that the morning's readers miss, as at 1b7f746a |
| Under 40% loss a writer gave up without a census | It took its own tries for conclusive | It counts if any member has needed a second try. The test passes on 8 seeds of 8 |
| Under the least cap, hand-overs were slower than two tests allow | A census for every page among 33 to 64 members, and four relays at once | Both are taken out |

The last took several tries. These are the lookups that failed, of 601, in `TestAHolderThatComesOnLongAfterTheOthersIsWaitedFor` and `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther`, which allow 120 and 200.

| Build | First | Second |
|---|---|---|
| 695dd0ac, before all this | 55 | 163 |
| A census for every page | 154 | 253 |
| It counts the lookup's own answers, and pings only the others (809b9f5e) | 171 | 194 |
| And a source that has caught up is not compared with again (f18f84ce) | 71 | 273 |
| Neither, and no census for a page with records | 56 | 301 |
| **And two relays at a time** | 56 | 170 |

809b9f5e had a fault of its own. Pongs come sooner than answers, so the first wave ended with half of the members unheard, and a walk among 45 calm real nodes failed. Whoever tries it again must keep the wave open for the lookup's requests.
f18f84ce failed a third test. I tried eight combinations of reverts for the last row, and the second test moves by a hundred with changes that should not matter to it. So that row shows less than it seems to, and these tests have little margin.

**The price** is that among 33 to 64 members, too, a page with records can lack an owner from beyond a partition that has just begun. At 6d605227, with the census, a lookup among 50 real nodes had cost a fifth to a third more processor time than at 48d5d43a.

Without the early census, `TestAPartitionThatHealsDuringALookupCausesNoDenial` failed: the pings cleared the bar before the holders had answered the last call. Among up to 64 members a reader that sees a fall now waits for that call.
Always waiting passes too, and would cover larger networks, at one more wait for most keys without records. That was not measured.
