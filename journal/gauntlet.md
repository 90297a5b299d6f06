# 50,000 real nodes on protocol 3

**The question, written before any machine was borrowed.** One machine holds about 4,000 real nodes, and the simulator gives its peers all computing for free.
Do the promises hold among 50,000 real nodes with four zones or more, where nearly every peer is a stranger whose work and signatures must be checked,
through an eclipse, a real power cut and a partition? How many lookups a second does each core carry there, and does the simulator agree within 20%?

**The plan.** A rehearsal at a tenth of the size, with as many peers on each machine, shows what a machine carries. The full run then takes the fewest cores that it supports.
The first core's run had 250 machines, whose start alone took 9 minutes, so this one tries fewer and larger machines.

All figures on this page are real unless marked, and each is from one run.

## What one machine holds

Linux's usual 32,768 thread IDs were the first limit, and not memory. A node that starts on 32 cores has 15 threads, although it soon uses one processor. The lab now starts it with `GOMAXPROCS=1`, which leaves 6,
and the lab has one more that waits for it. So 4,000 nodes fit. A zone splits only at 10,000 members.

| Try | Commit | What happened |
|---|---|---|
| 4,000 nodes, 2,200 liars, and 4,800 well-behaved members inside the lab, joining in 9 minutes | d256131e | The delay queue was 512 ms late at 1,000 nodes. Other work had half of the cores. I ended it |
| The same in 19 minutes, ahead of the other work | 72ba578c | The cores were full at 1,900 nodes and 5,200 members. At 3,000 nodes the queue was a second late, and the machine had 86 GiB in use. I ended it |
| **4,000 nodes and 1,000 liars, built with zones of a fifth of the size** (`make zones`) | 957b64f2 | It ran to the end, with enough members for four zones |

**Wrong guess:** I had reckoned a member's listing at 0.2 ms, which is what a newcomer pays who fetches a whole list. In a growing network half of all listings are single items of news, and the mean was 0.34 ms.
Two full zones are 88 million listings, or 30,000 core-seconds. A machine with nothing else to do might manage that with joins in 35 minutes. That was not tried.

`make zones` broke no promise, and **missed two of its six bounds**. Its partition filled the cores, the queue ran 8 s late, and half of the lookups in those 50 s timed out. One was a false not-found, which I did not trace.
Outside the partition and the 70 s after it, all 80,076 lookups were right. It has not been repeated since the change below. Simulated at half the size with that change, it meets all six.

## The rehearsal

Ten machines of 6 cores ran a tenth of the size at d256131e, with the joins in 5 minutes, for 41 core-hours. [It met all 18 bounds](../docs/runs/gauntlet-10-machines.txt).

| The first phase | Real | Simulated |
|---|---|---|
| A lookup's p50 and p99, ms | 348, 617 | 302, 567 |
| Its packets and kB | 53, 15.0 | 51, 14.5 |
| A publish's p50 and p99, ms | 477, 1,073 | 455, 1,101 |

Its ceiling was 1,463 lookups a second, or 24 for each core. It showed four things.

**Hosts take time away.** One machine lost 52% of its time to its host at one moment, and the log could not tell that from our own work. The log and the report now have `stolen`.

**Six cores are too few.** The joins took the machines to between 67% and 96% with lists of 3,700, and the full size has over three times the checks. So the full run got 8 cores for each 500 peers, and its 14 minutes of joins.
A node's profile is flat. Among 500 joining on one machine, system calls had 42%, Argon2id 10% and signatures 7%. Over half of a join's packets are for repair, although the stores are empty.

**One lookup of 248,322 did not find a saved record.** Its key stood at the edge of the eclipse, with 26 honest members and 150 attackers in its home, and its machine's queue was up to 256 ms late. The lookup of a proved crowd ended after one patience,
whoever was silent, which is the likely cause. [elders.md](elders.md) has the cure.

**A partition made owners offer all their records again.** That is the next section.

## Offering again after a collapse

When the share of peers who answer collapses, an owner offered again all that it had signed in the last hour. In the rehearsal's partition that was 32 packets a second for each member, of 59 in all, and the machines were at 91%.
It came again in the last step of load, where overload looked like a collapse. A settled simulation hides it, since its records are older.

| Option | Verdict |
|---|---|
| Pace new keys by the room in a home's router (6ee05624) | Removed. Its burst lets five keys go at once, and five for each owner had been enough to fill the machine in `make zones` |
| All new keys wait for a minute | `TestAnOwnerNoticesThatEveryHolderIsGone` fails, and rightly: a small network loses a whole home more easily |
| **New keys in other zones wait for a minute, are spread over four more, and are left alone if the peers answer again** (d4f7e05e) | Kept |

Updates still go at once, since an older version could take their place. A liar who brings about a collapse gets no more offers than before. The price is that a new key whose holders have all died can be missing for five minutes.
A network of one zone gains nothing, and one of four zones still sends a quarter. Asking a few holders before offering would cure that too, and was not built.

## The full size

100 machines of 8 cores ran it at d4f7e05e, for 679 core-hours. They started in 80 s. [The run](../docs/runs/gauntlet-first.txt) **failed**: it had 51 `stale` answers and 57 `false_saved`, and its lookups took 90.5 packets against a bound of 90.
It met the other 17 bounds. Of its 2.6 million lookups of live keys, 41 more were false not-founds. It was not repeated, since most of the causes below are not fixed.

| The first phase | Real | Simulated | Real over simulated |
|---|---|---|---|
| Lookups that succeed | 99.998% | 99.998% | |
| Their p50 and p99, ms | 420, 699 | 386, 675 | 1.09, 1.04 |
| Their packets and kB | 90.5, 29.4 | 89.9, 30.2 | 1.01, 0.97 |
| A publish's p50 and p99, ms | 547, 1,073 | 542, 1,081 | 1.01, 0.99 |
| A member's upkeep, B/s | 1,094 | 1,336 | 0.82 |
| The eclipse's target in the next phase: p50 and p99, ms | 955, 3,792 | 936, 3,744 | 1.02, 1.01 |

The simulation was stopped 100 s into the eclipse, to make room for `world`, so the later phases were not compared.

**The ceiling** was 21,232 lookups a second, with a p99 of 3.7 s. That is 26.5 for each core, against an aim of 42. The nodes had 46% of the cores in that step, which is 17 ms a lookup with all upkeep.
The lab had 11%, the hosts took 6%, and the tunnels and the rest of the system 23%. So by the nodes' own time it is 58 for each core, and I do not claim that figure.

The partition still made members send 26 packets a second to offer records again, so the change above did less than I had expected. The machines were at 67%.

### The wrong answers

I sorted every one by its reader or publisher. The nodes' logs were not kept, so each cause is inferred from the history and the plan unless it says otherwise.

| Who | `stale` | `false_saved` | Not found | Cause |
|---|---|---|---|---|
| Peers 21619, 24366 and 36513 | 2 | 53 | 5 | Each of their 8 bootstrap peers was a Sybil or blocked, as the plan shows. All their signers were Sybils |
| Readers of those peers' keys | | | 6 | Only Sybils had the records |
| Peers 33388, 35340, 62547, 62549 and 63087 | 25 | 4 | 12 | They had one to five honest bootstrap peers, and yet behaved as if they listed only Sybils. Two had joined during the partition. One was still wrong after 36 minutes |
| 24 readers, in 7 s of the last step of load | 24 | | | The machines were full, and packets came up to 4 s late. 21 of these lookups took 8 s or more |
| Readers of four popular keys | | | 9 | Probably a thin group of caches. See below |
| Others | | | 9 | Not traced. Six were in the last three steps of load, and two in the partition |

**Newcomers among Sybils.** A node refuses an island of Sybils only if its link has told it the network's size. The simulator gives every newcomer that count, and the real lab starts nodes with `--bootstrap` and none.
So the simulator could not have shown this, and 1,000 real nodes had too few joins for a chance of 1 in 10,000. It is a way in which users can start a node, so I did not change the lab to hide it.
The count would not be the whole cure. Reading `Joiner` shows that a bootstrap peer in another zone is never led through again if it was slow in the first try, unless `Doubt` is set. That needs the count too.
A cure to try is to join again through each bootstrap peer that answers and whose word on the size is far above the list's. Simply believing that word would let one liar stop a newcomer.
`--set link.count=0` replays these in the simulator, and [one-honest-contact.md](one-honest-contact.md) has the cure that was built.

**Overload.** At 8 s `giveUp` settles a lookup that has heard anyone, if enough of its listers have answered. The attackers run in the lab's process, ahead of the nodes, so on full machines they are the ones who answer. A real attacker would be no slower.
Honest holders that are 4 s late are taken for dead. The rehearsal was as overloaded and had none, among a thirteenth as many lookups.

**A thin group of caches.** Three readers were told within 2.3 s that the second most popular key had no records, 5 s after a step of load had begun. One took only 260 ms and 45 packets.
A reader settles on a group if those with the page outnumber those without, and the latter are under 8. Where Sybils are 27% of the members, about one group in 100 has so few honest caches, by a rough calculation. While it is new, only its liars have a page.
A test with such a group gave the same answer. Since adfb88cf a reader asks a second group before it calls the key empty. That costs a hot absent key one more round trip if any cache lacks the page, and nothing otherwise. It was not measured in a network.
Liars who show an old version in such a group are still believed.

Of the 1.5 million first publishes, 1,778 failed. I did not trace them. In the measured time, the owners of the most popular keys had updates refused within 100 to 500 ms, probably because their next update had overtaken them.

## The second run

**The question, written before any machine was borrowed.** The three causes above were inferred, then reproduced in the simulator, and mended there. Each showed about once in 10,000 joins or 100,000 lookups, and one needs full machines,
so a single machine's 4,000 nodes cannot say whether they were the real causes. Does the same run, with the same seed, now have no wrong result? It has the same 100 machines, since the first run's joins and partition left no room for fewer.
One input differs: five nodes that have no honest contact at all [are told the network's size](test-changes/full-size.md#marooned-nodes-get-a-links-count). This time every node's log is kept.

[It ran](../docs/runs/gauntlet.txt) at b24fde5d, for 791 core-hours, and began its joins 42 s late. It met all 18 bounds, and **failed**.

| | First run | Second run |
|---|---|---|
| `stale` | 51 | 2 |
| `false_saved` | 57 | 26 |
| False not-founds | 41 | 12 |
| First publishes that failed | 1,778 | 98 |
| The p99 of the eclipse's target, ms | 3,792 | 1,357 |
| Success in the partition | 99.6% | 95.1% |

**The input did not differ after all.** The lab's log shows that it told those five nodes a size of 0, which means none. I had tested the count on a whole plan, and never in a real run, although the reviewer had pointed that out. The change (4c525c63) is removed.

Peer 36513 had both stale answers and 11 of the not-founds, and peer 13773 the other, which was not traced. The `false_saved` that I read were by 36513 and 24366. Neither of those two has an honest contact that it can reach.
The nodes that had honest contacts had no stale answer, and the steps of load had no wrong one. The partition's loss is probably the price of [timing out where too few answer](late-is-not-dead.md).

### A link's count on real processes

The lab's change came back, mended, as fdcdd045. It ran on 120 real nodes, of which a quarter were Sybils who show only each other, with 16 newcomers whose 8 contacts were all Sybils.
The newcomers were told counts of 120 or more. All their lookups timed out, and the checker found no violation. The result of a control run without the counts was lost, so this run does not show
that the same newcomers would have gone wrong without them. The `gauntlet` has not been run with the counts.
