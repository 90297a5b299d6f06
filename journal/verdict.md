# One verdict for a reader

All figures are simulated, from one run each, unless they say otherwise.

## The problem

`lookup.Lookup` had 199 methods. Whether a lookup was settled depended on predicates that read timers, called back into the caller, and changed state when they were asked. Some tests sent a node the same packets and demanded opposite results, so each fix of one undid the other.
A time-out also threw away records that had been verified, which made every "wait" in those pairs cost the user a record.

## Unconfirmed records

A lookup that cannot settle now hands over what it has verified. The records must raise marks before they leave, and the disk may be slow, so a reading gives up 250 ms before its deadline. If the disk takes longer, the caller gets no records and still gets its answer in time.

With 70% of 120 members off for 41 minutes, beside a fifth of Sybils who owe for ever or drip records, all 1,446 lookups of the first five minutes showed their record within 5 s. 38% of those were unconfirmed.

## The split

| | 48d5d43a | Now |
|---|---|---|
| Methods of the largest types | 199 | 63 in `Lookup`, 58 in `discovery`, 33 in `evidence` |
| Callbacks in `Plan` and `Finder` | 9 and 3 | 6 and 1 |
| Lines that test the mode | 46 | 39 |
| Timers | 5 | 3 |
| Lines | 4,072 | 4,066 |

The lines fell only because about 110 moved to other packages, and files were merged. The new rules and the reasons added about 170, and the split itself added about 50. The tests of the mode did not fall as far as hoped, since a writer really does retry differently.

The first step changed no behaviour. Eleven of the mutants' scenarios gave the same figures before and after it, and the one history that I compared byte for byte was the same. That hid one slip, since none of them has a newcomer that is stuck: taking a snapshot of the evidence latched its doubt in lookups that only list. Reading the code found it.

I considered a separate package for the verdict, so that its imports would prove it pure. The retries need a dozen of the same predicates, which would all have been exported. A test now checks that the evidence is plain data.

One verdict still changes at the deadline. If a replica set is dead but for a member that says "busy", a copy from further out counts after 8 s. Otherwise one liar would leave a last survivor unconfirmed for ever, against the first promise.

## Denials beyond a partition

[split.md](split.md) has the rule that replaced this one.

Any 8 members can save a record on their side of a partition, or fewer if liars answer on both sides. A reader said "not found" if over half of the members answered.

**No rule can end this.** For the writer's and the reader's members to overlap in an honest one, a reader would need about 21 answers from 24 replicas, and an ordinary day gives 20. So the question is how much silence counts as ordinary.

A fixed share, such as two thirds, would let a fifth of Sybils time out half of all absent keys by never answering. So the bar is relative to the share that has answered polls over the last two hours. I measured each rule on three sizes of network, with 20% mixed liars, 5% blocked pairs and 30% churn.

| The network counts as split below | Denials in 9 partitions of 45 to 1,000 members | Denials in 6 of 45 members | Absent keys that time out in calm: 150 members, 45 | The same where all Sybils stall |
|---|---|---|---|---|
| Half, as before | 226 | | 0, 0 | 0, 0 |
| 80% of usual | 66 | | 0.5%, 0 | 2.9%, 1.4% |
| That, less one standard deviation of the sample | 85 | 132 | 0.09%, 0.2% | 1.0%, 2.7% |
| 85% of usual, less two | | 28 | 0.16%, 2.0% | 1.9%, 13% |
| **The same, after pinging the silent** | | **44** | **0.03%, 0.7%** | **1.1%, 3.7%** |
| The same, less 1.25 | | | 0.3% | 2.6% |

The partitions took a quarter, 35% or half of the members. Most of what is left is at a quarter. The figures for 45 members in the last rows are means of three seeds.

My first rule looked better than it was. A lookup hears only those who answer within its timeout, while polls count late replies too, so the sample was biased towards "split". The pings remove that bias, and the gain of liars who answer only pings. They are sent only if the polls show no fall.

**The cost:** when three in ten of 1,000 members lose power, 36% of the lookups of absent keys time out at once, where 2.6% did. That lasts until the dead have lapsed. Saved keys still all succeed, with the same traffic.

A peer that has just started assumes that 80% of a large network answer, and nearly all of a small one. Learning from its first polls would be worse: five that are all answered are common, and a peer that starts during a partition would learn that as usual.

## Liars who vouch for old disks

Three replicas without a doubt outweighed any number that had been away. A fifth of Sybils puts five in most replica sets, so they could have an old version settled. It now takes eight, which chance gives them at 11% of keys.
Ten would make that 2.5%, but placed IDs could then leave 4% of attacked keys unconfirmed, against 1% now. These shares are computed, and not measured.

The cost is in the night above, where liars keep the returning members in doubt and only about six honest ones have stayed. With three, 11% of the lookups are unconfirmed, and with eight 37%. All are shown within 5 s either way, so I chose the side without wrong answers.

Eight for every reader then failed where half of the members are Sybils, so it now holds only for a reader that was away itself. [The liars' page](liars-about-absences.md#three-or-eight) has the figures.

## Slow holders beside an old Sybil cluster

The wait for them grew with the number of unheard members, so it was short when the sample happened to have few holders. A held key was not found on 6 of 40 seeds.

To give every silent member 3 s would have put the p99 of attacked keys over its bound. A packed cluster leaves the honest members alone in their cells, so the reader now waits if most of those are unheard, and does not call the page whole meanwhile. That failed on none of 60 seeds, and the p99 beside four tight clusters went from 1.3 to 1.4 s.
My first try took a cell with under five members asked for such a cell, and changed little, since a sample takes only three or four from each. An evenly spread cluster leaves nobody alone, and stays a limit.

## Records that have just run out

Taking the tolerance of a tenth of the lifetime out of later pages ends last-tenth, but with clocks 3 s apart it would, by my estimate, end half of the walks of a key with 1,000 providers in an error. The tolerance is now the spread of the peers' clocks.

Doubting every version that ran out in the last minute would likewise spoil all walks of large keys, and let a liar time out any absent key with a record of its own. So the doubt is only for a key's only record, if most holders list it, it is renewed, and it lives for at most two minutes.

## What other seeds found

| Seed | What | Cure |
|---|---|---|
| 1, 4, 8 | A member that one honest sample had named was not asked, since that sample had spent its allowance on names that others bore out later | It gets those back |
| 2 | A cache had only seven spares | They are drawn from enough ranks |
| 5 | A dense replica set timed out for want of its elders, though nearly all of it had answered | It then does without them |
| 7 | Placed IDs settled a lookup in an overload, on 4 of 100 seeds. Each round gave the Sybils another chance to be two fifths of the probes | Later rounds need half. None of 200 seeds fails |
| 6 | In one scene of 11,000, Sybils were 31 of 60 probes while every honest peer was 4 s late. It showed only after the cures above had shifted the draws | None. The polls had fallen by 22%, just under the 25% that counts as steep, and to move that bar would only fit this seed |
| 8 | Four sides each win a first place, and two have ten seniors, which is 22 owners for 20 places | None. Breaking ties by the number of voters did not help, since the sides were equal |

Among 12 survivors of 60, a lookup whose holders had all died retried for 8 s at twice the usual traffic. It now ends once every silent member has long been gone. Ending whenever no holder had been found broke a test, rightly: a member that has only just fallen silent may be back within the call.

## Two old rows

**The buried lookups of `beside-a-crowd`.** I ran it, and had the checker print each. There were 6 in 8,520, all first pages of the two most popular keys. Of those keys' 24 closest members 19 to 21 were attackers, and each page had 4 to 10 honest owners and a cursor. So they are lost elections, as in filled-home, and deny nothing.

**The not-found among 50,000 nodes.** Its logs are gone, so I replayed the run's plan at its commit. Peer 13773 had joined 27 minutes before, through four honest contacts, so it was no marooned newcomer. It made two lookups in that phase, 3 and 16 s after a tenth of the peers lost power.
One was of a key that is read once a second, and the other of one that caches served 65 times a second. Groups of caches were not yet held to the rule for whole answers, which would explain it. But 11,700 simulated lookups under such a power cut, mostly of one hot key, had no wrong answer on that commit or on this one. So it is narrowed down, and not traced.
