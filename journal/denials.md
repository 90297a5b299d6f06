# Denials that went round the census

This follows [sides.md](sides.md). All figures are simulated, each is from one run, and "before" is 8bd3fdda.

## A pointer that was withdrawn

Two real histories denied a pointer that had been withdrawn, and was then set again beyond a partition. A key with one owner has no other owners to miss, so any
live or withdrawn version made its answer whole. That is right for a live version, since one survivor must be enough. Nothing forces a reader to say "not found".

My first test passed without a cure. A withdrawal is on no holder's page, and comes onto the reader's only if someone lists an earlier version. So it takes one liar who replays, or one
stale holder. Without one, a withdrawn pointer already timed out in a partition. The cure deletes the exception, and so costs only what a withdrawn pointer cost before without a liar.
Provider keys had no such exception, and a test of withdrawn and expired providers passed as it was.

## Pages that turn out empty

Whether a reader takes a census went by what most members list, and not by what it was about to say. That left two more denials in a partition's first seconds, each of which has a test.

- Liars who are half of those who answer list a withdrawn record. The lookup counts as one of a key with records, and takes no census.
- A spot check repeats an agreement whose only record has expired since. It asks three holders, and said "not found" with six packets.

Now a page that turns out empty is read again as an empty one, unless its lookup would have needed no census anyway. Other readings send what they did. Liars can use the rule to double
the lookup of a key without records, where they are half of those who answer.

I did not count every lookup without a verified live record as empty. Long records come only with the follow-ups, so each of their lookups would have taken a census.
A home that is crowded is not read again, since its crowd could always cause that.

## The last call

A reader asked its silent holders again with the pings of its census, and waited for them only among up to 64 members and after a fall. If the partition had healed meanwhile, the pings cleared the bar first.
With holders that are 20 ms slower each way, 15 of 34 readers among 80 members denied the key, and 8 of 20 among 50 who saw no fall. If a reader always waits, none does.

That form made soak seed 12402 fail, among 39 nodes. Its last honest members list only Sybils by the end, and a record counts as `lost`. The seed [has done so before](sides.md#what-the-whole-suite-found), and
nothing is denied in it. So the wait probably only changes the dice, but I did not trace that. The reader now waits among over 64 members, and smaller networks send what they did. Their case stays open until that fault is mended.

The figures below are of always waiting. I expected that to be dear, and it is only at the median. The slowest lookups were waiting for a further wave anyway, and most in a large network take no census. These are the keys without records, which were half
of the lookups, or two fifths in `opening-day`. Each run has churn, 5% blocked pairs and 20% Sybils, one record a node and a warm-up of 20 s. All their lookups succeeded, with no more packets.

| Run | Median before and after | p99 before and after, where 1,500 ms is the bound |
|---|---|---|
| `promise-1k` with 120 nodes, at 10 lookups a second for 5 minutes | 572 and 610 ms | 1,085 and 1,045 ms |
| With 300, at 100 a second for a minute | 337 and 338 ms | 1,200 and 1,177 ms |
| With 1,000 | 470 and 600 ms | 1,247 and 1,209 ms |
| `opening-day` at 100 a second | 529 and 615 ms | 1,252 and 1,258 ms |

The hot key of `starved` with 2,500 nodes has a p99 of 3.7 s either way. `lab/cuts third-return` meets its bounds. But as the members return, 99.17% of its saved keys succeed where 99.93% did, and on seed 7
99.23% where 99.59% did.

## Newcomers

A newcomer denied a key from beyond a partition 120 ms after its start, since it had no list to draw a census from. Among up to 192 members, where every other node takes one for a denial, it now waits for its list.
If that does not come, the lookup times out as `unverified_network`. In a larger network a list can take half a minute, so a newcomer there still goes by its own requests.

## Holders who have long been silent

A reader that has asked a member ten times in vain shares its tries at that member between lookups, and that goes for the last call too. So when a long partition heals, the census can clear
while the holders beyond it are not asked at all. Three of eight readers denied the key in the test, whether or not they waited for the last call.

I tried asking each such member, and waiting for it, before any denial that rests on a census. That passed the test. But it is just what an outage cannot afford, so it was not kept.
These figures are of `lab/cuts third-return`.

| Build | Saved keys in the outage, where 99% is the bound | Keys without records: median and packets |
|---|---|---|
| Before | 99.71% | 340 ms and 59 |
| It always waits for the last call | 99.70% | 339 ms and 59 |
| And asks those who have long been silent | 98.48% | 632 ms and 65 |

A cheaper cure would ask them only on a sign of healing. The reader has none in time if the holders are slower than those who clear the bar.

## Light clients

A light client goes by the members around the key. With 16 or 20 of 50 members cut off and 10 liars, it denied 1 of 40 random keys, though it got most of the others through the test's liars, who relay honestly.
It denies a key whose closest members are all on its side at any time in the partition.

A margin on its sample would not cure that, since the sample is then unanimous. It would have to ping other homes, as it does to check its link, and learn from their replies how many usually answer.
That is several lookups more for each key without records. It was not built.

## A second reading

These are from reading `census` and `lookup` against [the last section of sides.md](sides.md#what-the-whole-suite-found).

| Finding | Evidence |
|---|---|
| A count stands for a second because no writer beyond a partition is done sooner. But writers use that count too, and it outweighs their own requests. What they then save is denied until the partition ends | With 11 of 50 cut off and 10 liars, 6 of 11 owners saved after a count, and none without. All 6 keys were denied two minutes later. [That is cured](#a-writers-count) |
| Writers are done sooner, too. One whose own requests clear the bar takes no census at any size, and waits for the silent only once | A writer on a side of 42%, with the key's closest members placed on it, saved in 347 ms, and its key was denied. Chance seldom does that |
| An overloaded node takes no census at any size. Its polls stand in for the members whom it has not asked, so a home that is all there lifts it over the bar | The verdict is whole among 50 members, with 24 replicas who answer and polls at 60% |
| A sample of 192 or more has no margin, although the table of sides.md says three standard deviations. A lucky one is believed, and only an unlucky one is enlarged | Read from `Clears` |
| A count's age runs from the end of its latest wave, and a member that was heard in the first stays heard. Each caller who waits can add a wave, so replies can be some seconds old in a count that is fresh | Read from `Take` and `retry` |
| A page from caches always counts as empty, since only a home's answers are checked for a page. So readers of a hot key take a census as if it had no records. That is safe, and was not meant | Read from `asker.take` |

## A writer's count

A count is now outdated for a writer if it began before one of the writer's unanswered requests, and the share of those requests that was answered is a fifth below the count's.
The writer then replaces it with a new census, which is what it would have taken without a count. Callers who were waiting for the old one wait for the new.
Of the 11 owners in the test, 6 had a saved key denied before, and none has now. A lot is held to the same rule, by the share of its holders who have signed.

I compared the requests with the count, and not with the usual share, so that a count of a steady outage still serves a busy writer. I did not build the stricter form.
So a count can still vouch if the partition began among its replies and left it between 45% and a quarter above the writer's own share. That is read from the code.

I expected calm runs to stay bit for bit the same, and beside liars who stall they do not. Those answer a ping and ignore a store, so 16 answers of 24 look like a fall from a count of 90%.
In 20 calm seconds of the cut-down `third-return`, 11 of 221 publishes took a new census. Liars gain no more by that than the census which a writer without a count takes anyway.

Here "before" is 883809d4, and each figure is from one simulated run. The busy runs are `lab/cuts third-return` with 110 lookups, 20 publishes and 20 updates a second. No run had a violation.

| Run | Publishes saved, before and after | Their median in ms | Their p99 in ms | Lookups of saved keys |
|---|---|---|---|---|
| `promise-1k` for a minute, with 100 lookups and 20 writes a second | 100% and 100% | 455 and 455 | 964 and 964 | 100% and 100% |
| Busy, in the calm before the outage | 100% and 100% | 455 and 455 | 735 and 911 | 100% and 100% |
| `lab/cuts third-return`, in the outage | 100% and 100% | 455 and 470 | 1,172 and 1,708 | 99.70% and 99.88% |
| On seed 7 | 100% and 100% | 455 and 455 | 855 and 860 | 100% and 100% |
| On seed 8 | 100% and 100% | 455 and 455 | 818 and 932 | 100% and 100% |
| Busy, with three tenths killed | 100% and 100% | 466 and 493 | 6,284 and 8,436 | 100% and 100% |
| Busy, with half killed | 93.3% and 93.0% | 2,629 and 2,891 | Never | 94.6% and 93.0% |
| On seed 7 | 94.1% and 93.6% | 974 and 969 | Never | 98.2% and 97.6% |
| On seed 8 | 99.1% and 98.4% | 1,167 and 1,208 | 30,874 and never | 97.3% and 96.9% |

With half killed, readers lose a little on all three seeds. They probably lose a count that a writer has replaced, but I did not trace that. The cut meets its six bounds on all three seeds.

## A lot's sample

Testing that cure on a library showed another way round the census, which needs no earlier count. `Finder.Outnumbered` takes none if the polls are over 60% and over 45% of the key's holders have signed.
The polls are from before the partition, and about 20 holders are a sample without a margin. With 11 of 50 members cut off and 10 liars, an owner called 157 of 400 keys saved within 4 s.
Two minutes later the other side denied 42 of the first 100 keys that the owner had handed over. The figures are the same before and after the cure above.

A lot now ends with `Finder.CheckSide`. That holds the key with the fewest signers to `census.Clears`, as a lookup's own requests are, which takes 18 of 24 in a large network and 17 among 50 members.
Otherwise the lot waits for a census, and the result counts for all of its keys. The owner of the test and three others now call none of 400 keys saved in 30 s, two of them with a count from just before.

I did not put the margin into `Finder.Outnumbered`. That is asked after each round, when a lying delegate may have left half of a home out, and it does not wait for the census that it begins.
Nor did I pool the signers, since the keys of a lot are neighbours and have much the same holders. Neither of these was built.

We had expected a census on calm days too. But a lot's later rounds go back to the unsigned, and in the calm run on seed 41 none of 256 lots ended with under 20 signers. With three tenths killed, 96 of 280 fell short of the margin.

Each figure below is from one simulated run of `library-1k`, cut down to 400 members and 10 lookups a second. It has 20 s of warm-up and lasts 100 s, with the outage at 15 s and 2,000 keys at 20 s.
"Before" is fae796e7. No run had a violation.

| Run | Seed | Keys saved, before and after | Keys a second | The owner's bytes a key |
|---|---|---|---|---|
| Calm | 41 | All and all | 49 and 49 | 1,045 and 1,045 |
| | 7 | All and all | 56 and 56 | 844 and 844 |
| | 8 | All and all | 54 and 54 | 909 and 909 |
| Calm, and the liars only stall | 41 | All and all | 50 and 50 | 828 and 828 |
| Three tenths killed | 41 | All and all | 15 and 17 | 3,578 and 3,314 |
| | 7 | All and all | 21 and 29 | 2,733 and 2,128 |
| | 8 | 1,973 and all | 18 and 26 | 3,265 and 2,241 |
| Half killed | 41 | 1,432 and 1,181 | 10.0 and 8.0 | 5,924 and 7,266 |
| | 7 | 534 and 475 | 5.2 and 3.4 | 12,172 and 17,445 |
| | 8 | 403 and 201 | 2.8 and 1.4 | 20,282 and 39,819 |

The calm runs print the same summaries. With three tenths killed a library is faster, probably because a lot no longer fails for a census that is still under way.
With half killed it is slower by a fifth to a half, probably because such a side is close to the bar and a key's luck no longer lets it through. I traced neither.

By the code, three gaps remain. An owner that can take no census, as a light client or under overload, still goes by 45% of the signers. A home that is placed on the small side clears the margin, as it does for a single publish.
And a count from just before the partition still vouches if it is less than a quarter above the signers' share.

## Trying to break the cures

A model that wrote none of them ran real processes with and without the cures of this page and that of [guests' pages](gauntlet.md#the-rehearsal). Each figure is from one run, on six cores that several runs shared.
Clubs of 2, 8, 20 and 60 members were read in calm, and the last three also with 3, 4 and 12 members off and with about 40% cut off. The two larger ones had 4 and 12 liars. These runs showed no new wrong answer, and no call took over 4 s.

| Case | Without the cures | With them |
|---|---|---|
| A withdrawn pointer, in calm or with members off | Always not found, within 1.2 s | The same |
| A watch shows a pointer's withdrawal, in those clubs | Within 0.5 s | Within 0.6 s |
| A withdrawn pointer in a partition of the larger clubs | 30 of 76 are not found | All time out as `network_split` |
| Median for a pointer that was never set, with 12 of 60 off for over 5 s | 0.3 s | 0.6 s |
| A newcomer's first lookups of absent keys, in calm or with members off | All 112 are answered | 111 are, and one is `network_split` |
| A gateway's pages that are cut short, with 12 of 60 off | 2 of 24 | None |
| A gateway with 20 of 50 cut off, a round trip of 100 ms and 3 to 20 calls a second | All 435 have the record, within 0.6 s | All have it, within 1.8 s |
| The slowest first announcement at a public tracker, in the partition of 60 | 0.45 s | 3.8 s, of the 5 s that it waits |

A newcomer behind a firewall can still say "not found" during a partition. It did so for 3 of 8 absent keys with the cures, in the club of 20, and for 2 of 8 without them, in that of 60. That was not traced.
Newcomers were then asked 840 times in each build for keys that were saved beyond a partition, and denied none. So these runs show neither a gain nor a harm from the wait for the list.
No real partition was healed during a lookup. The gain of the last call rests on its simulated test, which fails without it, as do those of the other four cures.

From the code, a page is read again for a census at most once, since the second lookup counts as empty from its start. The cures keep no new state that a stranger could make grow.

Six scripts passed with the cures: both of `absences`, `partitions/withdrawal_is_marked`, and `slow_survivor`, `shared` and `pointer_after_failed_once` of `lookups`.
`partitions/small_side_restarts` failed its set-up twice with them, since 155 and 171 updates were findable and it needs over 200. Without them 211 were, in a run that was stopped before its verdict.
That set-up [has failed before](scripts.md), with 193. I did not find out whether the cures lower the count.
