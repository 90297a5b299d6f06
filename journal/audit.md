# What the audit found

[The audit](../lab/audit/README.md) is a client that was written from the documents alone. The numbers are those of its findings.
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
an acknowledged update's true expiry. It now does (0d23bb1). The excuse let off no demand in the runs
of c1b737a, and the two later histories that were judged both ways have the same reports.

**A fourth reader** found 0d23bb1 at least as strict. It takes the later of the old bound and the true expiry, so it can only excuse less. With the old
check put back, two of its new stories slip past, and every other story is judged the same.

## What broke `behind`

All runs are **real**, each seed once, with about 41,500 calls. In each breach a node began to serve without records that a serving signer in its reach
held. All but one of the records were in its list a minute later, and none led to a `stale` or `lost`. The wire was never over 250 ms late near a breach.
The causes are read from the histories, the logs and the code, and not tested. "30 left" is the exodus at 288 s.

| Commit, seed | Node | Its list | Lacked | Likely cause |
|---|---|---|---|---|
| a4713cd, 3 | 35, on an empty disk, cut off with two others | call 8866, at 103.8 s | 54 | With no partner, it took itself for the last peer left. 75ecc30 cures that, though the next run of this seed did not try the cure |
| a4713cd, 4 | 35, restarted 5 s after 30 left | call 26246, at 296.2 s | 7 | It took 51 peers for 114, so its radius ended short. At c1b737a it passed by a luckier estimate |
| c1b737a, 5 | 10, on an old disk, in a partition | call 21422, at 244.4 s | 9 | Node 29 was the only signer in its reach, and a round ended when most of 10 witnesses had vouched |
| | 56, restarted 5 s after 30 left | call 26323, at 296.0 s | 3 | It took the network for 195, and counted the far half of the keyspace as 20 peers or more |
| | 117, new 1 s after 30 left | call 26385, at 296.9 s | 6 | It was 20th closest, and its radius ended short, or no witness covered that stretch |
| 95f639d, 4 | 18, catching up as 30 left | call 25860, at 291.7 s | 1 | It still counted those who had left 3.7 s before |
| 95f639d, 5 | 117 again | call 26371, at 296.9 s | 5 | The same, for one peer beyond its partners |
| 95f639d, 6 | 124, new in a calm | call 35231, at 380.0 s | 40 | It took 57 peers for 105 or more, and `Reach` counted 2 for each cell that was filled or unsearched |

After c1b737a a peer catches up with every neighbour. After 95f639d it ends with a roll call, and counts cells more carefully.

## Four runs of 96073e3

**Real**, each seed once and two at a time, on a machine with a load of 35 to 100. **Seeds 4, 6 and 8 passed, and seed 5 failed** with 3 `behind`.
None of the three breaches of 95f639d came back. The wire was on time, but for seed 5: it was up to 0.5 s late in five seconds between 115 and 122 s, and shed
3,770 packets. That is two minutes before the breach, at which it was 123 ms late at most and shed nothing.

**The breach.** Nodes 62, 33 and 10 restarted with their neighbourhood, on old disks and inside a partition. They began to serve at 245.2, 245.7 and 248.0 s
(calls 21562, 21607 and 21830) with about 980 records each, and all without the same one (call 14295's). Node 29 was again the only signer serving in their reach. Three others who
restarted with them on that side had the record by 248.5 s, and these three had it a minute later. No lookup missed it. Probably their sessions with node 29 stopped short:
a round needs only half of its sessions whole, and one that runs out of credit counts as whole. The logs do not show sessions, so that is not proven. It is not cured.

**No breach, but a saved record is gone.** In seed 6, call 21212 was saved on the small side of a partition. Four signers still had their disks, three of them
after a restart, and all left at 288 s, 22 s after the partition had healed. No lookup ever found the record, so they had not handed it on by then. The promise ends with the last signer.

The slow lookups below go on. So do the 503s: 9 in seed 4 and 3 in seed 8, all after the exodus.

## Seen at 95f639d, and no breach

**Slow lookups on crowded keys.** A page has at most 20 owners, and a larger limit reads pages one after another, each with its own walk.
After a fall in its contacts a reader asks the silent ones in the home once more and waits 1 s, and it does so for every page. The slow calls
take 5.6 to 5.8 s, in steps of 1.15 s, and up to 7.9 s in seed 6. None is over 5 s from about a minute after the exodus, but calls of 3 to 5 s go on to the end.

**Publishes that fail with 503** after the exodus: 2 in seed 4, and 12 in the six runs before. The 11 that were looked at are for keys in the deserted region, whose
8th closest peer is about 0.3 to 0.6 of the keyspace away, in a close group. Other owners saved under such keys in 0.2 s. Probably the walk calls that home cramped.
The publisher then supposes 1.25 peers for each share out to the 8th signer, which is about 20 or more, and no receipts can be enough.

## Six runs of 64eeb47

**Real**, each seed once and two at a time, at nice -10 on a machine with a load of 50 to 100. **Seeds 4, 6, 8 and 21 passed, and seeds 5 and 22 failed.**
No answer was forged, expired, rolled back, stale or falsely saved, and nothing was lost or forgotten. `behind` held in all 74,237 tries.

| Seed | Calls | `skewed` | `nat` | `publish` | Broken | Seconds in which the wire was over 250 ms late | Its worst |
|---|---|---|---|---|---|---|---|
| 4 | 41,548 | 99.90% | 99.84% | 99.67% | none | 0 | 185 ms |
| 5 | 41,731 | 99.50% | **96.84%** | 99.80% | `nat` | 2 | 381 ms |
| 6 | 41,198 | 99.77% | 99.95% | 100% | none | 0 | 186 ms |
| 8 | 41,493 | 99.80% | 100% | 99.86% | none | 2 | 306 ms |
| 21 | 41,612 | 99.83% | 99.76% | 99.60% | none | 1 | 330 ms |
| 22 | 41,589 | 99.91% | 100% | **97.95%** | `publish` | 1 | 291 ms |

The wire shed nothing, and was on time at both breaches. Their causes are read from the histories, the logs and the protocol, and not tested. Neither was cured at that commit.

**Seed 5: a node never joined again.** Node 82, behind a NAT, started on an empty disk at 237.5 s, cut off from all six bootstrap peers. The cut healed at 269.2 s.
Five of them then served within its reach for 18.8 s, and left for good at 288 s. It did not join in that time, and afterwards had nobody to ask. All its 153 lookups and
publishes, from call 20826 to call 41583, ended with "no peer answers". In three earlier runs of this seed it joined 17.1, 8.5 and 6.6 s after the healing.
Probably the pause between its tries grows to 20 s or so, and a waiting call does not cut it short.

**Seed 22: 45 of 2,194 publishes on a healed network were not saved.** These are [the 503s](#seen-at-95f639d-and-no-breach) that had stayed under 1% so far. The exodus left 7 of 52
serving peers in one half of the keyspace, and 40 of the failures came after it, from call 26738 to call 41411. From 296 s on, they go by how far the key is from
the 8th closest peer that its owner could reach: none of 268 publishes failed under 16 shares, and 40 of 164 beyond. The other five were at 14 to 19 shares, and three of those came
before any fault (calls 1283, 1408 and 2141), so a gap by chance is enough. The 19 failures of seeds 4, 8 and 21 were all beyond 15 shares too. At most 3 of the closest 20 were blocked, and lookups later
returned 32 of seed 22's 38 unsaved offers. That fits the guess above: the publisher supposes peers in a stretch that is really empty.

## Four runs of 94ddd24

**Real**, with the audit unchanged, each seed once and two at a time, at nice -10 on a machine with a load of 50 to 270. **All four passed.** Seeds 23 and 24 were new.

| Seed | Calls | `skewed` | `nat` | `publish` | Far publishes, none failed | Seconds in which the wire was over 250 ms late | Its worst |
|---|---|---|---|---|---|---|---|
| 5 | 41,797 | 99.74% | 99.90% | 100% | 44 | 7 | 588 ms |
| 22 | 41,509 | 99.93% | 100% | 100% | 244 | 2 | 296 ms |
| 23 | 41,213 | 99.69% | 99.85% | 100% | 243 | 0 | 221 ms |
| 24 | 41,379 | 99.94% | 100% | 100% | 87 | 0 | 145 ms |

A publish is *far* if it was made on a healed network, and the 8th closest peer that its owner could reach was 16 shares or more from the key.
In seed 5 the wire shed 89,486 packets from 119 to 122 s, at the end of the first storm. It shed none otherwise.

**Node 82 joined.** In seed 5 it again started on an empty disk at 237.4 s, cut off from the bootstrap peers until 269.2 s. It was a client 3.5 s after the healing,
against 6.6, 8.5 and 17.1 s and never before. Publishes that had waited up to 28 s were then saved, and none of the 124 lookups and publishes that it began after
the healing timed out or failed to save. That is one trial, and calls were waiting all the time, so it says nothing of an idle node.

**Far publishes are saved.** Seed 22 again left 7 of 52 serving peers in one half. Of its 164 far publishes from 296 s on, none failed where 40 had, and they took
0.36 s at the median and 13.1 s at p99. All 8,476 publishes on a healed network were saved. In outages 3 to 7% still fail.

**That did not cost `false_saved`,** which held in all 13,667 tries. The 8th signer was at worst the 13th closest for a far publish, as at 64eeb47, and the 14th for any, where the
promise allows the 20th. Counting peers that had served for under a minute changes neither figure. But every node here is honest, so these runs cannot say
whether supposing fewer peers helps an attacker in a small network.

**The two cures** each have a story test that failed before it. A waiting call now brings the next try at joining to within 4 s. Trying that often with no call waiting would have had
every cut-off home call the bootstrap peers seven times as much. And a publisher supposes no unseen peers where it knows everyone: beside a deserted half, the other had looked like a crowd.
