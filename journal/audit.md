# What the audit found

[The audit](../audit/README.md) is a client that was written from the documents alone. The numbers are those of its findings.
Each cure has a story test in `internal/peer` that failed before it.

| | Found | Cause | Cure |
|---|---|---|---|
| 1 | An answer of several pages lacked an owner who updated meanwhile | A later page showed the update and raised the mark. That dropped the version on the first page, and the cursor skipped the new one as a repeat | The peer keeps the updates of the last 10 s, and gives one in place of the version that it outdates |
| 2 | A failed publish without `renew` ended the renewal before it | The intent was replaced when the call began | Such a call replaces it only once saved, and on disk before it returns |
| 3 | An owner on an old disk undid its withdrawal | A renewal counted upwards past any version that it had forgotten | The first renewal after a start goes by any version that is later than the intent on the disk. If it shares another key's walk, it asks 5 holders first |
| 6 | Nodes that only replies can reach said that they serve | One that had talked to everyone went by whether it saw a NAT. One on an empty disk took its last life's acquaintances for strangers | A probe also brings a Knock from a new port, and both cases wait for one |
| 7 | A node served without records that it was closest to | It caught up with 10 neighbours drawn at random, and so missed the few left in a deserted region | It takes the nearest to 10 evenly spaced points |

**Options not taken**, none of them measured. For 2, to keep trying the failed call: with a short lifetime, that too ends a saved
record after telling the caller no. For 6, to probe before talking to anyone: that delays every newcomer, and does nothing for the
empty disk, whose NAT is still open to all whom it could be introduced to.

**Real**, seed 2, one run before and one after. Other changes came between the two commits.

| | e643598 | ef42711 |
|---|---|---|
| answers that lacked a live record after a calm minute | 20 | 0 |
| withdrawn or changed offers returned, signed anew from an old disk | 937 | 0 |
| `false_serving` | 9 | 0 |
| `paged` | 98.59% | 100% |
| `behind` | 4 | 10 |

**That run failed.** All 10 are one node, which finished catching up 0.3 s after 30 others had left without a word. They made it
6th to 8th closest to 8 keys, for which it had been 31st to 35th. No node can know of a silent departure at once, so the check was wrong,
and [has been replaced](#the-check-for-catching-up).

**Simulated**, the cures cost nothing that shows: p99 of lookups went from 810 to 800 ms in `promise-1k`, and from 3,779 to 3,710 ms in
`bad-night`. A real devnet of 50 serves in 1.4 s.

**What is left.** A record does not say whether it was to be renewed, so an owner on an old disk renews a later offer that was meant to
run out, if it is still live or names the same addresses. Once holders have forgotten a withdrawal, nothing contradicts the old disk. And
a NAT that lets in every port of a known host passes the Knock, so after a quick restart on an empty disk it still fools its node for
some minutes.

## The check for catching up

`behind` asked a node that begins to serve for the records that it was among the 8 closest to at that instant. It now asks for the
closest 20, counts peers that left in the last 3 s, and gives 60 s for the records that only those peers excuse. The six old histories,
all real, were judged by both:

| Commit, seed | Old | New: lacking at once | New: not shown within 60 s |
|---|---|---|---|
| about 03a6af5, 1 | 0 | 24 | 0 |
| about 03a6af5, 2 | 4 | 24 | 3 |
| about 03a6af5, 3 | 0 | 8 | 0 |
| e643598, 2 | 4 | 20 | 13 |
| e643598, 3 | 0 | 0 | 0 |
| ef42711, 2 | 10 | 0 | 52 |

The last column says nothing of the node. Those runs asked for no list after a minute, and the check does not pass what it cannot see,
so only a new run can settle it. Of the last row's 10, 9 are among the 52, and one was let off.

Of the other 8 old breaches, 7 remain. In the eighth the node listed four copies of one record, one of them newer than was required, and
the audit had gone by the last in the list. The replacement went by the newest, since the list does not say which home a copy is for.

**A second reader** found the ranking and the grace as strict, and tightened three excuses before seeing any new run. Going by the newest
copy was looser than the old check, so now none may be older, which brings the eighth breach back. It may also blame a stale copy on the
ladder, and did not in the runs below. A pause, or a short cut at the half minute, let off a record that was owed; now any 30 s with a signer
in reach make it due. And a shorter life excuses a missing record only if it crosses a cursor of that list.

**A third reader** checked that tightening (d9fddbe). Five breaches that its tests add slip past the check before it, and both checks give the same
counts on four histories. It is as strict or stricter, but for one sliver: the cursor's excuse now allows for the clocks' skew, so an update that
expires within 4 s of the old version can excuse a missing record, even when its receipt shows that it stayed ahead of the cursor. It should go by
an acknowledged update's true expiry. It now does, and two stories that slipped past it before are breaches. The excuse let off no demand in the runs
of c1b737a, and the two later histories that were judged both ways have the same reports.

## Three runs of a4713cd

**Real**, each seed once, about 41,500 calls each. No node was starved: calls left at most 11 ms late, and the wire shed nothing and was over
250 ms late in one second, far from any breach. [The figures](../audit/README.md#results) for success are all above 99%, and only `behind` broke.

- **Seed 2 passed.**
- **Seed 3 failed**, with 54. Node 35 started on an empty disk, and 3 s later was cut off with two others. At 103.8 s it began to serve without 54
  of the 67 records that it owed (call 8866), though node 51 had signed them and was in its reach. It never finished a round of catching up.
  `startRound` takes a peer that has no partner, and has lost nobody for 12 s, to be the last one left. It went on serving for 13 s after the healing.
- **Seed 4 failed**, with 7. Node 35 restarted 5 s after 30 had left, and served at 296.2 s (call 26246) without 3 records and with old versions
  of 4. It was 20th closest to each. It had taken 51 peers for 114 on joining, so its radius probably ended just short of those keys.

Both nodes had the records a minute later. 75ecc30 cures the first. Also, for over a minute after the exodus, lookups of up to 100 records on the
two most crowded keys took as long as 9 s. They are nearly all of `skewed`'s failures.

## Three runs of c1b737a

**Real**, each seed once, about 41,600 calls each. The wire shed nothing, and was over 250 ms late in one second, far from any breach.
Success is above 99% in every class that is promised, and only `behind` broke.

- **Seed 3 passed**, but did not try the cure: node 35 finished a round inside the same cut, and so was never alone.
- **Seed 4 passed**, with nothing cured: this time node 35 took the network for 51, not 114.
- **Seed 5 failed**, with 18 on three nodes. Each began to serve without records that a serving signer in its reach held, which breaks the promise.
  The causes are read from the logs and the code, and not tested.

| Node | Its list | Lacked | Rank | Likely cause |
|---|---|---|---|---|
| 10, on an old disk, in a partition | call 21422, at 244.4 s | 9, such as call 18832's | 1 to 8 | Its neighbourhood had restarted with it, and node 29 was the only signer serving in its reach. A round ends when most of 10 witnesses have caught up, so far ones can vouch while the one for its own region has not |
| 56, restarted 5 s after 30 left | call 26323, at 296.0 s | 3, such as call 24273's | 14 to 17 | It took the network for 195. All three keys lie just past half of the keyspace from it, as did seed 4's seven, so `Reach` probably counted the far half as 20 peers or more |
| 117, new 1 s after 30 left | call 26385, at 296.9 s | 6, such as call 22476's | 20 | Its estimate of 39 was not too large. The keys all lie 0.66 to 0.67 of the keyspace away, so its radius ended short, or no witness covered that stretch |

All but one were in the nodes' lists a minute later, and none led to a `stale` or `lost`. None of the three is cured.

## Four runs after catching up with every neighbour

**Real**, at "peer: count the liars among a newcomer's seeds", each seed once and two at a time, about 41,500 calls each. The wire shed nothing,
and was over 250 ms late only at 120 and 121 s of seed 5, far from any breach. Success is above 99% in every class that is promised.
**Seed 7 passed, and seeds 4, 5 and 6 failed**, on `behind` alone and one node each. Seed 5's nodes 10 and 56 did not fail again.
The causes are read from the histories, the logs and the code, and not tested.

| Seed, node | Its list | Lacked | Cause |
|---|---|---|---|
| 6, 124, new in a calm | call 35231, at 380.0 s | 40, at 0.50 to 0.53 of the keyspace from it | Its records end at 0.265, so it took 57 peers for 105 or more, and had cells. `Reach` counts 2 for each that is filled or unsearched, and so made 20 or more of the far half's 17 |
| 5, 117, new 1 s after 30 left | call 26371, at 296.9 s | 5, at 0.658 to 0.671 | Its records end at 0.656, which is just what `Reach` gives if it counts node 111. That had left 3.7 s before, from beyond its partners. Without it, `Reach` gives 0.672 |
| 4, 18, catching up as 30 left | call 25860, at 291.7 s | 1, at 0.502 | They had left 3.7 s before, and made it 18th closest where it had been 43rd. It probably still counted them |

The last two miss the check's 3 s by under a second. All 46 records were in the nodes' next lists, within a minute.

**Slow lookups on crowded keys.** A page has at most 20 owners, and a larger limit reads pages one after another, each with its own walk.
After a fall in its contacts a reader asks the silent ones in the home once more and waits 1 s, and it does so for every page. The slow calls
take 5.6 to 5.8 s, in steps of 1.15 s, and up to 7.9 s in seed 6. None is over 5 s from about a minute after the exodus, but calls of 3 to 5 s go on to the end.

**Publishes that fail with 503** after the exodus: 2 in seed 4, and 12 in the six runs before. The 11 that were looked at are for keys in the deserted region, whose
8th closest peer is about 0.3 to 0.6 of the keyspace away, in a close group. Other owners saved under such keys in 0.2 s. Probably the walk calls that home cramped.
The publisher then supposes 1.25 peers for each share out to the 8th signer, which is about 20 or more, and no receipts can be enough.
