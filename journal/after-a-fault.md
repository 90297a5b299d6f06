# What outlasted a fault, traced by its reasons

This follows [failure-at-peak.md](failure-at-peak.md). Each figure is from one run, and is simulated unless it says real. The real runs had seven cores, of which the machine's host took 10 to 50%.

## The problem

Checked histories missed 99% on a healed network, brief records lapsed, and the audit failed. I built nodes that log each slow or failed lookup with its last open verdict, each slow offer with what its
members did, and each round of catching up with how it ended.

## Which failures there are

These are real histories of `history-5/load5.py`, with 36 nodes and 20% liars. The shares are of single calls on a healed network that failed or took over 5 s.

| Faults | Build | Disks | Saved keys | Absent keys | Publishes | `lapsed` | Most failures were |
|---|---|---|---|---|---|---|---|
| exodus, cut, blackout, empty | 1b7f746a | Shared | 5.3% | 34% | 1.5% | 0 | `holders_catching_up`, 556 times. 11 were refused as busy |
| exodus, wave, exodus | 1b7f746a | In memory | 0.5% | 28% | 0.2% | 0 | `network_split` |
| exodus, wave, exodus, empty | With the first two cures below | In memory | 0.9% | 34% | 0.7% | 0 | `network_split`, 402 times. 23 were refused as busy |
| blackout, empty, kill, exodus | 64b5a46d | In memory | 2.5% | 19% | 2.3% | 1 | `network_split` and `holders_silent`, nearly all after the exodus. 24 were refused as busy |
| cut, old, all | 64b5a46d | In memory | 0 | 0 | 0 | 0 | There were none, and no rule was broken |

The last two had the fresh seeds 430553 and 6186693, and the new rules for [absences](testimony.md) and [partitions](split.md). `holders_catching_up` no longer showed on a healed network, so that row of the open bugs is gone. Simulations shared the cores
with 430553. It also had `never_saved` for 10 keys of a library whose owner was at its upload cap, of which lookups took about half.

So overload was a small part, and the row of the open bugs about refusals on a healed network is gone. Most failures were doubts that a rule kept up.

**The nodes' one shared disk had spoiled earlier runs.** The second history first ran on it, and over half of its lookups took more than 5 s for 40 s, in which it took 20 s to kill nine processes. With
`TMPDIR` in memory, the same seed had one slow lookup in that time. Builds ran beside both. A reader waits for its marks to be durable and a signer for its copy, so a stalled disk looks like a slow network.

## Three cures

### A round waited 20 s for one liar

After every member has restarted, nobody has caught up, so no quorum cuts a round short. Rounds had 31 to 33 of 35 neighbours through, and went on for the rest until their time was up.
A round now ends when all have answered or been given up, two thirds are through for every key, and nobody has brought a record for 3 s. The others become sources, as they did at the time limit.

| All 29 honest members of 36 restart | Before | After |
|---|---|---|
| Seconds until the median member serves | 17.7 | 6.7 |
| Lookup traffic 10 to 20 s after the return, where calm is 3.5 MB | 7.9 MB | 3.9 MB |

When half of 80 return at peak, it changes little: 84.4% of saved keys succeeded over the whole run, and 84.5% with it. Those rounds take 8 to 15 s because the cap is full.

### Warnings outlasted an overload by over a minute

While neighbours warn, readers and writers take nobody for dead. A warning was repeated every 45 s and believed for 60, and now those are 20 and 30 s. Probes take 25 s to show a death in any case.
An overloaded member now gets up to 2.4 warnings a second, where it got one. **The gain was not measured.** A message that takes a warning back was not built: the members who matter are those who die, and they send none.

### One round made the p99 after an outage

In `peak-failure`, 96 of the 130 or so lookups that took over 1.7 s were in a third round only because their replica set looked struck. That round asked the silent through two more relays.
All four are now asked in the second round, and the lead that kept the lookup open is gone. In the real history with half of the members dead, the same lead held over 700 lookups.

| Cut down | Before | After |
|---|---|---|
| `peak-failure`, 40 s of outage: p99 of saved keys | 1,977 ms | 1,670 ms |
| The same: keys without records that time out, of 2,767 | 22 | 26 |
| `last-signer`, 3,000 peers: failures of 2,628 | 1 | 2 |
| The same: p99, and bytes for a lookup | 5,023 ms, 198 kB | 4,959 ms, 213 kB |

## Lapses

Four of the five histories had no `lapsed`, and in two of those three quarters of the single records had a lifetime of 30 s. The fifth had one, a minute after an exodus, and its nodes had no extra
logging. The few late renewals in the logs of those two had one cause. More than 11 of the closest members had just died, or
probably the owner had just restarted and forgotten who was gone. The offer then waits 22 s in case they are slow, and a renewal has 15. The members who answer have the new version meanwhile.
To save it in time, such a record would have to be renewed every 5 s. I did not find the cause of the earlier histories' lapses. They shared the disk.

### Late receipts are not lapses

The rule `lapsed` goes by receipts. In the fifth history the next versions were signed on time, and readers got each of them before the last had expired. Only their receipts were missing.
So `history-5/dark.py` judges what readers got, whether or not a renewal had been saved. It found no running owner missing in 18,297 checks, in that history and four later ones.

My first guess was that the next version waits behind the offer before it. With one record it does not, whether a call, a list, a restart or lookups come with the deaths. Its receipts are up to 23 s late, and the holders always have a live version.

### Two real lapses

They took many records. In `TestBriefRecordsStayLiveWhileEarlierVersionsWaitForTheDead`, 18 of 40 members die, and the owner has the default cap.

- **The pace was overdrawn.** Rushed renewals may borrow 30 s of the backlog's share. An offer that waits for the dead costs 40 kB in place of 10, so they borrowed it all. The owner then sent nothing for 25 s, to pay that back. The debt now holds back only other work.
- **Receipts came before delivery.** A library's lot fell short of the closest, and each key went alone, due by the end of its last saved version. Those 150 offers came before brief records that had not been sent at all. A key whose lot has 8 signers is now due by the end of its new version.

| Seconds of 100 in which some brief record had under 4 live copies | Before | Both cures, but only for signers who cannot all be liars | Both cures |
|---|---|---|---|
| 60 records of 30 s | 33 | 0 | Not measured again. The test passes |
| 24, beside a library of 300 with 2 minutes | 32 | 14 | 0 |
| 60, beside that library | 60 | 9 | 0 |

The first row has no lots, so its gain is the first cure's alone. The middle column lost because delegates stop at about as many signers as liars could be, with half of the members dead. Liars who are all of a lot's signers can now delay that key's own offer, but only behind other renewals.
I also ranked a renewal by its unsaved predecessor's end in every case. That changed nothing in the test, and was left out.

A call for once with a lifetime of 30 s still has a gap there. Its version expired at 30 s while its second offer was waiting, and the next was signed 20 s later.

### Beside a library that the cap cannot carry

[The independent check](independent-check.md#what-broke-and-why) found two owners whose records lapsed on a healed network. Their receipts show two causes. Both are open, since the cure that was built for one costs more than it gains.

**The library needed more than it got.** In seed 3321187 the owner had 370 to 600 keys that were renewed with 4 minutes, which takes 3 to 5 saves a second. Lookups had 55 kB/s of its cap, and renewals about 20.
For 90 s after its restart it sent no lots, and saved under one key a second. Then it saved about 3 a second, of which a third were not about to expire. So it never caught up, and new keys had hardly any turns.
The owner in seed 2643814 had 210 to 380 such keys, and saved one or two a second. Its next restart stopped its renewals almost wholly for 75 s.

**Brief records lost their precedence just then.** Only up to 16 records that are about to lapse are rushed, and the library's count too. Beyond that all go by their deadlines, so with a backlog each gets its turn as it expires.
It then goes in a lot, and lots took 14 s at the median from signing to receipts. A record that has expired joins the lapsed, who get at most one turn in eight while others are lapsing, and comes behind those that lapsed long before it.
That fits the pointer of 30 s, which was saved on time until lots began, was 5 s late in its first lot, and then was not saved for two minutes. The logs do not show the queue itself.

`NextBrief`, in ef3f4de8, gives an owner's few brief records the first turn whenever the crowd keeps them from being rushed. It does nothing otherwise. `TestAFewBriefRecordsStayLiveBesideALibraryThatTheCapCannotCarry` simulates three of them at the least cap, on six seeds.

| Library | Looks of 900 without 4 live copies, before | After | Most records lapsed at a time, before | After |
|---|---|---|---|---|
| 1,300 keys of 4 minutes | 19 to 46 | 0 | 223 to 426 | 310 to 568 |
| The same, with a restart | 10 to 81 | 0 | 387 to 525 | 438 to 695 |
| 600 keys of 2 minutes | 206 to 458 | 0 | 55 to 300 | 208 to 360 |

So a library that is already lapsing pays for it. I tried two other forms.

- **Counting only the brief records that wait, with a quarter of the cap for them, failed.** They are served at once, so few ever wait, however many there are. With 100 beside 2,500 keys, the most that had lapsed rose from 37 to 1,755. The rule then counted all that the owner has, and left that case as it was.
- **Letting the brief record lead a lot that goes first** also had no gaps, and 8 to 573 lapsed over the three rows, against 208 to 695. But a lot depends on delegates, who may be busy or lie, and the simulation had neither. I kept the path that rushed records already take.

**Real processes did not confirm the cure, because the brief records did not go dark there without it.** Each run had 28 honest nodes, 6 liars, and an owner at the least cap with four brief records and a library of 2 minutes. The machine was overloaded.
Readers got the brief records in all 960 lookups of each run, before and after. Of 240 lookups of the library's keys, 12, 43 and 52 failed before, with 700, 1,100 and 1,500 keys. Afterwards 26, 59 and 42 did, in one run each.
Probably those libraries lapsed almost wholly, and a brief record comes before the lapsed anyway. One checked history with a power cut and `--shelf-ttl=240` had no `lapsed` before or after.

**So the rule was taken out again.** It saved three records at the price of about a hundred or more others, added three thresholds, and showed no gain on real nodes.

Both kinds of lapse are the open bug library-lapses. One lead is that lots are far from full. The first owner's were saved 8 keys at a time when the library was new, and 2.6 at a time during the lapses.
Its keys then had different addresses and dates, which probably pack worse, so that one lot needs several datagrams. Another is that a lot takes any neighbours who wait, however far off their deadlines are.

## Seven more histories

These are real, with 36 nodes, 20% liars and disks in memory. Two or three ran at a time on seven cores, beside builds and tests, so the times say little. The shares are of single calls on a healed network that failed or took over 5 s.
The last four use `history-5/aimed.py`.

| Faults | Seed | Build | Saved keys | Absent keys | Publishes | Broken rules |
|---|---|---|---|---|---|---|
| old, cut, all, exodus | 778724 | f4c79327 | 3.8% | 23% | 1.2% | `overdue` 1, `short_page` 1, `success` |
| wave, cut, power, empty, blackout | 2079160 | f4c79327 | 8.9% | 5.8% | 1.5% | `overdue` 22, `watch_behind` 18, `success`. It grew to 58 nodes, which starved the cores |
| kill, exodus | 778496 | 3f41e0b5 with the cures | 0.4% | 9.4% | 0 | None |
| shift, sole | 2092083 | 496592b1 with the cures | 0 | 6.7% | 0 | `missing` 4, and 85 of the lead `stale_in_outage?` |
| bridged, swap, bridged | 542122 | The same | 0 | 0 | 0 | `missing_in_partition` 24 |
| The same | 542122 | 3f41e0b5 with the cures | 0 | 0 | 0 | `missing_in_partition` 4 |
| The same, with 12 in each cut and more logging | 542122 | f0a8fc80 | 0 | 0 | 0 | `missing_in_partition` 5 |

No absence in them was long enough for a member to lapse, so the rules about lapsed members were not tried.

Two of the earlier complaints are no wrong answers. `never_saved` was a library whose owner was at its cap, and told nobody that those keys were saved. The ten `short_page` were three pages, and had a cursor. Both count as failures.

### A sole holder who answers late

In `sole`, all members but one restart on backups, and that one's packets come 0.8 to 2.5 s late. For the whole minute readers got older versions as settled, 83 times. Four more got "not found" for a pointer whose version before was a withdrawal.

I suspected the round that ends after 3 s. Cut down to 25 members, the answers are the same without that rule. It takes two liars who say that they stayed: they outvote the one holder that is not heard out.
At 1.5 s late no answer was stale, at 2.5 s one was, and at 3.5 s all were, for as long as the delay lasted. It is open, as late-holder. I did not run it on an earlier commit.

### Partitions that liars bridge

At 496592b1, 12 members and 8 liars of 41 saved records, and the other side denied them 24 times, from 23 s into the second and third cuts. Twenty simulated variants, with blocked pairs, loss, dead members and earlier outages, had no denial. Three of them ran at 496592b1.
Nor did the two later real runs repeat it, so either 3f41e0b5 has mended it or it needs luck.

My guess is the usual rate. A reader that hears 29 of 41 clears its bar once it believes that under 96.4% usually answer. In the simulator that estimate stayed near 98%. On real nodes with logging it fell to 92 to 96% within minutes,
and in calm a census then ended at 29 of 43. No census cleared during a cut in that run.

The nine complaints of the later runs are all pointers that had been withdrawn before the cut, and were set again beyond it.

Owners beyond a cut were called offline in all three runs. With 12 of 41 that is the stated limit, and so it is for the 9 of 42 in an earlier history, whose record was not kept. Seven such answers came with 14 of 41 cut off, which is just outside it.

## The audit

**The answer that lacked a findable record was a short page.** It had a cursor and the reason `overloaded`: the call asked for 100 records, and its second page was still open at the deadline. Lookups just before
and after it had the record. `short_page` in the histories is the same, where each page of a hollow replica set waits 3 s for a slow survivor.

`storms` ran once more, on seed 61027, and failed. It needs more than these cores had left: its own wire was over 250 ms late in 106 seconds. 43 members were late to serve, and 52% of the skewed lookups succeeded
outside outages. No answer was stale, denied or lost. It showed two faults.

- A node that restarted on another port signed an address record with the port 0, since its vote passes through a tie. The right one followed in a second, but under that load readers got the first for 45 s. A port now counts as changing only after six changes of the lead.
- The audit called those records forged, which was [its own mistake](test-changes/peak-since-48d5d43a.md#the-audits-forged).

The other three plays were not run.

## The other runs

| Run | Result |
|---|---|
| `third-return` at 5616f18a | **It fails again:** 98.6% of saved keys succeed in the outage and 98.8% after the return, against 99%. The rest are refused as busy. Without the third cure the outage has 98.4%, so that is not the cause. The likely one is the census, since a calm lookup now takes 66 packets |
| `peak-failure`, cut down, with seed 9321 at 5616f18a | The p99 is 1.9 s for saved keys and 1.6 s for publishes. 2.2% of the keys without records time out. A lookup takes 213 packets, where it took 158 on the other seed before the census |
| Half of 80 peers are killed at peak for 30 s | A third of the calls are refused at first, and keys without records time out. From 10 s after the return, under 1% fail |
| `make peak`, real | Stopped unjudged after 3 minutes, since the host was taking half of the cores |
| `10000-many` before the third cure | Stopped at 3:12 of 4:00, after 16 minutes. Until then 99.6% of the key's lookups succeeded, with a p99 of 4.7 s, and 99.4% of the others, with 3.0 s |
| Soak seeds 10278, 1070014, 50695 and 11523 | They pass. Nothing was aimed at their causes, so they stay open |
| 12659 | 14 stale answers, as there were 13 at 1b7f746a. In those that the report shows, the reader or the owner had no path to an honest peer |
| 1090203 | No violation, and 58% of its lookups succeed, where 52% did |
| 5013 | It still storms, and 28% succeed. Nearly all the rest are `holders_catching_up` |
| 1090085 and 1070071 | Not run |

## What failed

- **Sources who were away too could wait.** In soak seed 1090203 a third of all bytes are repair, and pulls take three times the bytes of what they bring. I had a congested member skip its sessions with sources that had not
  stayed, while others were filling it. Repair stayed at 3.8 MB in 25 s, and success at 57%. The sessions probably come from rounds, and not from the sources' turns.
- **I looked for a hot spot in the core,** since the audit fills its cores. Neither a real node's profile nor the simulator's has one. The count of a member in doubt is 11% of the simulator's time.
- **`nice` does not protect a real run** that was started with `setsid`, since Linux then gives each session an equal share.

## What is left

- `make peak` cannot reach 96% under [the rule for partitions](split.md). Keys without records are half of its lookups, and time out for the 40 s in which half of the members are off. That alone is 4%.
- Among 33 to about 64 members, nearly every lookup now takes a census. That is 38% more bytes in calm, and 15% among 80 members of which half the lookups find nothing.
- Where half of the listed members have long been gone, most lookups still go to their second round, and cost two and a half times as much.
- A member that calls after a restart makes every holder forget some acknowledgements, although it has its own disk. They then offer their strays again.
- In `10000-many`, comparing lists takes 15 kB a second at every node from 40 s after the crowd has come, and does not fall. That was not traced.

## Four relays at once were taken out again

Under the least cap they slowed a hand-over more than a test allows, as [sides.md](sides.md#what-the-whole-suite-found) shows. The gain that this page gives for them in `peak-failure` is lost with that. b65953e6 has the code.
