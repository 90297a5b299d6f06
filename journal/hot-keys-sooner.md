# Reaching a hot key's caches sooner

[caches.md](caches.md) has the design that this keeps. All figures are simulated, from one run each, and none is of a whole scenario: those would have taken hours of processor time.

## The problem

Hot keys were 4% of `promise-50k`'s lookups and 71% of its slowest 1%, and `hot-key`'s target had a p99 of 1.4 s. Traces of each reading's steps showed four causes.

1. **False alarms.** I had taken the listers' votes to be independent. But the readers of one column ask much the same listers, so one other reader within a second made most of them call the key hot. The reader then found idle caches and went home, which took 1 to 3 s.
2. **Stallers at a cache** had two patiences for a follow-up. [first-answers.md](first-answers.md#follow-ups) has the cure.
3. **New groups** kept their first 30 or 40 readers for a second.
4. **One claimant** was asked for a missing record, so each lost packet cost a patience.

## The options

| | Built | |
|---|---|---|
| The listers cache, and fill from each other | no | It is one round trip, and would replace the groups. But a page's age would pass through liars, and a key needs 120 readers a second before a lister is paid to fill |
| Groups in the reader's own zone | no | It needs no second listing, and at full size it makes 256 groups for every hot key |
| A hot lister names the group in its first reply | no | Listers' counts differ, so some must be asked again. A whole lookup now ends one patience after it sets out, so the second listing costs only the 90 ms until three samples are in, and about 10 kB. It is the next thing to try: the p99 lacks about that much |
| **Keep the groups, and mend the four causes** | cbd0c22c | Chosen |

## What each change did

| Change | Gain |
|---|---|
| A key with short answers stays at home up to 150 readers a second | `promise-50k`'s busiest key, among about 20,000 peers: from 121 packets to the 75 of any key |
| A lister takes no single Find for a crowd | The p99 of its three busiest keys was 1,760, 1,146 and 1,392 ms, against 700 for others. It is now 614, 606 and 576, against 641 |
| Setting off after 8 votes, leaving a cold group at once, and two quick claimants | Not measured apart. With the shorter waits, a key with 1,000 owners and 1,200 to 1,400 readers a second went from 617 ms and a p99 of 1,360 to 436 and about 850, once its groups were open |

With 2,200 readers a second among 20,000 peers, for the first 50 s of the crowd, the target's p50 was 487 ms and its p99 870, at a6922fe9. After the first 12 s the p99 was 800 to 860. At a167f170 they were 491 and 876.

    lanternway-lab sim scenarios/hot-key.toml --set network.nodes=20000 --set records.per_node=0.5 --set warmup=2s --set duration=80s \
      --set load.lookups_per_second=2600 --set load.zipf=1.12 --set event.0.share=0.83 --set load.updates_per_second=12

## What failed

- **Opening groups slowly** (ab153db3) was meant to spare the holders. When the load rose fourfold it swamped the first groups' caches instead, for 18 s, with a p99 of 7.9 s. Undone in 9e30cfc5.
- **Cautious listers brought back the collapse** that [caches.md](caches.md#what-failed) warns of. A key with 1,000 owners that went from no readers to 430 a second took 10 s to recover, not 4, and some lookups timed out.
  The holders should have turned those readers away, and could not: a reader asked each one who declined again, and forgot its vote in doing so. A swamped home's votes trickle in, so they never added up.

| In the first 6 to 16 s of that crowd | p99, s | Busiest peer, packets a second |
|---|---|---|
| 92c03860 | 3.4 | 587 |
| Cautious listers, who lower their threshold once a reader reports that the holders decline | 6.4 | 2,210 |
| The same, with a record in each answer to a fill | 7.0 | 1,609 |
| The same, without leaving cold groups | 8.5 | 1,849 |
| Listers as eager as before | 3.5 | 401 |
| **Votes are kept, and a reader's report makes its listers as eager as before** | 3.7 | 420 |
| That, and eager listers for a key that is new to them | 3.6 | 408 |
| That, and four holders' advice is enough if fewer than 13 disagree | 3.7 | 401 |

The last two gained nothing, and were not kept.
