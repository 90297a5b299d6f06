# 50,000 real nodes

Two runs on protocol 3 failed. [The third](#the-result), on protocol 4, had no wrong result and missed two bounds on speed.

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

[It ran](../docs/runs/gauntlet-second.txt) at b24fde5d, for 791 core-hours, and began its joins 42 s late. It met all 18 bounds, and **failed**.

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

## The third run

**The question, written before any machine was borrowed.** Protocol 4 has a census, rules for members that were away, and a new verdict, and real processes have run it only in networks of a few hundred.
Among 50,000 real nodes, in four zones or more, does it give no wrong result through an eclipse, a real power cut, a partition and overload? And what is the ceiling on the 800 cores that carried 21,811 lookups a second?

One machine cannot say. It holds 4,000 nodes, and the earlier faults showed about once in 10,000 joins or 100,000 lookups. The simulator computes for free, so it shows neither a ceiling nor what honest peers do when they are seconds late
and the attackers are not. The second run's joins and partition left no room for fewer than 100 machines. Ten machines rehearse it first, with as many nodes on each.

### What changed in the plan

| Change | Options, and why this one |
|---|---|
| Newcomers start by a link | Asking a running node for each link would be the most real. But the inviter is mostly on another machine, the machines have no coordinator, and the simulator could not give the same contacts. So the plan writes the links |
| A link counts those who have been up for a minute | The earlier count had all who had started. In a growing network that is more than any inviter lists, and a higher count protects a newcomer better than a real link would |
| Marooned nodes get `--bootstrap` alone | At full size these are peers 7183 and 21619, whose 8 contacts are all Sybils, and 24366 and 36513, whose one honest contact is blocked. Three of them gave wrong results in the first run. A rehearsal at a tenth will probably have none |
| A minute of light clients and gateways | Each kind has 150 lookups a second, on top of the 1,000. It comes before the steps, since after them the network may be recovering from a collapse |
| Every lookup keeps its account | See below |

**Which lookups to explain.** Nobody knows that an answer is stale until the histories are joined. Explaining it again afterwards shows another lookup, and a sample misses a fault of one in a million.
So all are explained, into about 150 MB on each machine, and a second step copies out the few that the checker names. Encoding and decoding 50 steps took 0.8 ms on cores that had twice as much work as they could do.
That is 2% to 4% of the 17 to 37 ms that a lookup cost in the second run, and the ceiling will be lower by about that much. All logs are fetched at once, since they compress to about 100 bytes a node in a calm run.

**Wrong guess:** I took `explain` for harmless. It turns spot checks off, so a run with it would have measured other lookups. Hence `passive`. A spot check has no steps, so its trace shows the reading that it repeated.

**The cost** is 13.3 core-hours a minute. The second run held its machines for 59.3 minutes. The new phase and step add 1.3, and judging before the machines are given back about 4, so this one should take **860 core-hours**. It is to be ended at 920.

### What was tried first

All of this ran on 5 cores of a shared machine, at ea295ed4 or within the half hour around it. The "machines" were network namespaces, and the lab had no other program on its path.

| Run | Result |
|---|---|
| Real: the whole plan at `scale=0.005`, with a setup of 4 minutes. That is 250 nodes on 10 machines, of which one was killed for 20 s | No wrong result, and 25 of 26 bounds. The gateway had 34 lookups by chance, where 35 were wanted. The first phase had a p99 of 688 ms. The cores were full from the seventh step, so the last two were called off. 72 first publishes failed, and those in the log that I read were refused as too busy |
| Real: 80 nodes on 3 machines, with 8 marooned newcomers whose contacts all show an `island` | 96 denials, as [the limit](../docs/limits.md) says. Each had its account and its reader's log in the trace, and the accounts took 21 kB |
| Real: the same with the gauntlet's Sybils, and 150 lookups a second through one gateway | No wrong result, and the marooned only timed out or were refused. But **the gateway's visitors got 5% of their answers.** The whole network had 3 cores, of which the host took a third, and the delay queue was 8 s late |
| Real: the same with 50 a second, on 5 cores | All 1,423 lookups through the gateway were right, with a p99 of 893 ms, and so were all 132 by light clients. The marooned only timed out |
| Real: 220 members on 3 machines at 53e6e724, built with zones of 100 at most, for 50 s with no fault | No wrong result. All 656 lookups of live keys were right, with a p99 of 1,146 ms, and one of an absent key timed out |
| Simulated: the whole plan at `scale=0.06`, from a settled start, with zones of a fifth of the size and one gateway | No wrong result, and all 26 bounds. The first phase had a p99 of 697 ms, **against an aim of 550**. In the partition 96.3% succeeded. Around the power cut the p99 was 2,608 ms for restarted readers, and 1,005 ms for the others |
| Simulated: a grown start at `scale=0.07`, with the same zones | I ended it for lack of time, when all had joined and 24,830 first records were saved. There was no violation until then |
| Simulated: 34 marooned newcomers among 2,300 members in such zones, for 14 minutes, with 8 Sybils each, and then with 7 and a blocked peer | No wrong result. All their lookups timed out |

The run with 150 a second does not show what limited the gateway. But if a reader has half of a lookup's 17 ms, 150 a second are more than its one processor can do. So the plan now has three gateways for the same load.

**The first phase's bound on success is nearly used up.** The four marooned nodes make 24 of its 285,225 lookups, and 99.99% allows 28 failures. The second run had 4 there. The bound stays, and `others` shows the figure without them.

No real process has run protocol 4 through faults among several zones, and no node of the lab starts shards.

### On the released core, before any machine was borrowed

| Run | Result |
|---|---|
| Simulated: the whole plan at `scale=0.06`, from a settled start, with zones of a fifth of the size | No violation, and all 26 bounds |
| Real: `make zones`, with 4,000 processes on a machine that was two thirds idle | No wrong result in 102,807 lookups, and 5 of 6 bounds. **It fails,** since the whole run's p99 is 6.3 s against 5 |

The miss comes from the partition. While three tenths were cut off, 8.3% of the lookups timed out, which is 791 of the run's 795 failures, and others waited for over 5 s.
Every other phase had a p99 under 820 ms. A reader times out there because the other side may have saved something that it cannot see.

The plan was that `make zones` passes first, and it did not. I went on all the same. The gauntlet sets no bound within its partition, so this miss does not foretell its verdict, and the question above is about wrong results and the ceiling,
which one machine still cannot answer. The bound of `zones` stays as it is, and the miss is an open bug.

### The rehearsal

Ten machines of 8 cores ran the plan at `scale=0.1`, with a setup of 11 minutes and a warm-up of 2, for 50 core-hours. One machine really lost power. There was no wrong result in 282,097 lookups, and 24 of 26 bounds were met.
The first phase had a p99 of 658 ms. The last step under 5 s had 2,209 lookups a second, which is 28 for each core.

Both misses were the gateways'. 15 of their 900 lookups failed in a calm network, all as `network_split`, and each with the right record unconfirmed. A reader whose own sample has many dead members by chance returns its page with a cursor, and takes no census.
A verifying client cannot use that page. The simulator had not shown it, since its gateway hands on the core's answer. A guest's page is now read again with a census in that case.

The full run has that change, and the cures in [denials.md](denials.md) and [late-holders.md](late-holders.md), which the rehearsal did not have. With those cures the simulated plan passed again, and its median for absent keys rose from 429 to 456 ms.
The rule for late holders was taken out again while the run was under way, and the cures of writers' counts came after it had begun. So the run's build differs from the release by those.

### The result

[It ran](../docs/runs/gauntlet.txt) once, at 10b9ae6e, on 100 machines of 8 cores, for 728 core-hours. **No result was wrong,** and it met 24 of its 26 bounds, so it failed.
The release differs from that build by three rules. It does not [wait for late holders](late-holders.md), and it has the censuses for [a writer's count](denials.md#a-writers-count) and [a lot's sample](denials.md#a-lots-sample). With those the simulated plan passed again.

| | Second run, protocol 3 | Third run |
|---|---|---|
| Stale answers, false not-founds and false saves | 2, 12 and 26 | **0, 0 and 0** |
| First phase: success | 99.998% | 99.996% |
| Its median and p99, ms | 414 and 695 | **475** and 753 |
| Its packets and kB for a lookup | 89.5 and 29.2 | **91.8** and 27.6 |
| Its p99 for absent keys, ms | 519 | 943 |
| The p99 of the eclipse's target, ms | 1,357 | 1,743 |
| Success in the minute of the power cut | 99.37% | 98.18%, and 97.0% within 5 s |
| The p99 of the restarts after it, ms | 3,190 | 9,194 |
| Success in the partition | 95.1% | 94.6% |
| First publishes that failed | 98 | 3,798 |
| The ceiling, in lookups a second | 21,811 | 11,903 |
| The nodes' share of the cores at about 12,000 a second | 27% | 34% |
| What the host took of the worst machine then | 41% | 65% |

**The first half of the question is answered: the wrong results are gone.** The four marooned nodes, which made nearly all of them before, failed 80 of their 183 lookups and answered the others rightly.
A gateway's visitors lost 4 lookups of 8,517, where the rehearsal had lost 15 of 900.

**All three aims are missed, and each is further off than on protocol 3.** They were a p99 of 550 ms, 99% within 5 s during the power cut, and 40,000 lookups a second.

- The guess about the power cut was right: the failures are those of the readers who have just restarted. They had 48% in that minute, and all others 99.998%. Their ten machines stood at over 90% of their cores for over a minute, with 400 nodes starting on each.
  The rehearsal's one machine recovered within 30 s, with lists of under half the size. I did not profile what a start costs.
- The ceiling fell by nearly half, although the nodes took only a quarter more time for the same load. The steps end when the worst machines fall behind, and those were slower this time. Keeping every lookup's account is new too. One run cannot part these causes.
- The simulator had foretold a median of 430 ms and 78 packets, but at 3,000 nodes. Its cut of 50,000 has 423 ms and 87 to 90 packets. So it is 11% too fast, and the bound on packets had no margin.
- Machine 79 had 3,317 of the failed first publishes, while its host took half of its time.

**Wrong guess:** I took the rehearsal's 28 lookups a second for each core as a forecast, and the full size gave 15. A lookup there takes 60 packets and not 92, and the worst of 100 machines is worse than the worst of 10.
