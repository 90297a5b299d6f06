# Nobody speaks for the holders beside a crowd

All figures are simulated, each from one run, or are from tests on virtual time. [Crowds](rules/crowds.md#a-new-crowd) has the rules, and [an earlier page](elders.md) those that they replace.

## The problem

[A second reading](test-changes/check-3.md#the-new-rules-of-the-core) found two wrong answers, and a walk in `10000-many` had ended without 141 of 200 providers. In all three the reader let the salted homes stand in for holders whom it had not heard.

| History, in a test | f2a0b05f | dd15f1c2 |
|---|---|---|
| The honest elders are silent, and 0 to 9 of 24 replay | The older version, after 3 s | A time-out |
| They are busy, and 12 replay | The older version | A time-out |
| 10 replay beside silent elders, or 13 beside busy ones | The older version | **The older version** |
| There are 40 elders, and the honest ones are busy | The older version, after 82 ms | A time-out |
| The holders take 600 ms or 2 s, and the salted homes have a decoy | Only the decoy | Both records |
| The salted homes have 20 of 60 owners. The reader joined after the crowd, or the elders are 38 | The walk ends with 20 | All 60, or a time-out if the elders show no records |

## Silent and busy elders

A reader cannot tell 9 replayers beside 15 flooded holders from 9 honest holders beside 15 who are gone. So any rule only chooses where a time-out gives way to an answer.

| Option | What came of it |
|---|---|
| Most elders must answer, however long it takes | On paper. If Sybils keep silent, about 65% of the elders answer, and one key in ten would time out for as long as its crowd is new |
| Take the silent for gone at the deadline, and not after 3 s | On paper. The answer is as wrong, and later |
| **Two fifths must answer, and more than are busy** | Built. It is the share at which an ordinary home counts as hollow. By the same arithmetic under 1% of keys time out, and 1.3% have enough replayers |

The price is that a key whose holders have mostly died cannot be found until its crowd is no longer junior. An old test wanted it found, and [was replaced](test-changes/crowds.md#when-silent-elders-came-to-cost-a-time-out).

My first version counted 24 elders at most, so that IDs which were placed early could not cause time-outs. The independent check showed that 13 such IDs then spoke for any number of busy elders. All who reply now count.

## The decoy

Anyone can store a record at a salted home, so nothing there can show that the key has been copied. The wait now goes only by how many members are unheard. That makes every lookup in a crowd pay for it, where only those of empty keys did.
These runs are `eclipse-tight` with 3,000 IDs among 11,000 peers, and 579 lookups of the target.

| | p50, ms | p99, ms | Packets |
|---|---|---|---|
| f2a0b05f | 736 | 1,556 | 367 |
| Always wait, in the lookup's last phase, for all but 6 of the unheard | 923 | 3,785 | 638 |
| **Ask only the unheard again, and allow for one in 14 of those asked** (8d9c4608) | 887 | 1,650 | 349 |

The second row fed itself. The last phase asked 250 more of the crowd, of whom some 15 were blocked or lost, and those earned the full 3 s. I did not measure the last row's two changes apart.

A sample with fewer than about 8 slow holders now gets no wait, which an empty key's used to.

## Readers who knew of no elders

**The earlier guess, that their lists had been distrusted, was wrong.** In the first three minutes of `10000-many` no list was. Nearly all readers there go by listers, and in 14 of about 1,500 readings half of those were liars. No name was then in most lists, and an empty roll counted as a crowd that had grown old.
Reading the code showed two more ways to have none: a home that chance has given over 32 elders, which is one in twenty, and a list that was fetched after the crowd came.

Being heard and having a vote are now separate. The vote needs what it did. To be heard takes a quarter of the lists, in a home of up to 48. Of 5,900 readings, 2 then had none. Both had heard only four listers. To time those out would also fail readers beside an old crowd, so they are [an open bug](../docs/bugs.md). Untried: ask more listers.

Liars' names could also use up the sample, so that an elder was waited for and never asked. The reader now asks them all.
That is probably why the target's p99 was 3.8 s in `gauntlet`. `eclipse-region` with 30,000 peers, a third of them behind NATs, and 10,000 IDs that arrive in its 70 s, has 3,787 ms at f2a0b05f and **1,450 ms** at dd15f1c2. All 636 lookups are right in both. Other changes to lookups lie between those commits.

**Copying can outlast the elders.** By [the earlier arithmetic](elders.md#what-is-left), flooded holders need about ten minutes for 560 owners. So a salted home that has lately gained a batch of owners says that it is unsure of its last page. That needs no new wire bit, and no state. Only a test shows the gain: no run has a flood that is over ten minutes old. The cost does show. Spam looks like copying, so in `200-old-nats-spam` 70 of 95 walks got that error after their last record.
A copy that stalls for over three minutes still lets a walk end early. So does a caller who keeps the cursor after that error, and goes on when the copy is done, since the earlier pages lacked owners too.

## `10000-many` fails

At 19b56eda every walk that ended was whole. But 12 of 797 lookups timed out and 2 were turned away, which leaves the target 97.8%. None of the 14 had sent a packet, so no rule of this page ended them. They waited for their own peer to admit them, as the flooded holders' lookups [did before](elders.md#old-answers-beside-a-new-crowd).

f2a0b05f fails too. I stopped it 25 s before its end, when 5 lookups had timed out, 1 had been turned away and 1 was buried. So the pass at f1a7d2c0 was lost before these changes. They may have made it worse, since every reading now asks all the elders, but one run of each cannot show that.
The run takes 28 minutes of processor time, and ended too late for a cure to be tried. The first to try is in `rpc`: a lookup begins only once the requests ahead of it have left.

`eclipse-adaptive`, cut down, has a p99 of 2.9 s, where a like run at cf8cdc2 had 1.6. The wait for the unheard is the likely cause. I did not trace it.

## `80-shade` is still unfair

Its IDs fill the salted homes to 32 members. In a model with a fifth Sybils, where 85% of the honest and 95% of the liars are heard, each cell has the share of keys whose lottery the liars take, and the share whose seniors are lost.

| Who gets ten places | Filled to 32 | To 30 | To 28 | To 30, with a third Sybils |
|---|---|---|---|---|
| A third of two homes' voters, as now | 87%, 0.7% | 76%, 0.3% | 59%, 0.1% | 97%, 3.6% |
| 46 voters of four homes | 73%, 0.6% | 37%, 0.5% | 9%, 0.4% | 90%, 13% |
| Only the majority of four homes | 18%, 20% | 8%, 9% | 2%, 3% | 52%, 55% |

At 32 the liars are most of the voters for one key in five, even over all four homes. So no way of counting saves the lottery without losing seniors, who are promised more. A limit of 28 with four homes would mostly do, but chance takes one home in five beyond that. And 8 IDs at home 0 would still take the lottery.

I tried holding a salted home that is split to the writers' limit of 30, so that readers go on to the level that the writers have gone on to. The attackers had 1,962 places where 1,247 were due, against 1,951 and 1,213 before, and the target's p99 rose from 1.7 s to 2.6. No reading visited more than four salted homes, so one of those always passed.
With the attacker changed to stop at 30, they had 1,843. The change was five lines in `hasRoom`, and was not committed.

The unfair key of `as-deployed` had 5 honest members heard, among more liars. That is the same look-alike, and I did not work on it.
