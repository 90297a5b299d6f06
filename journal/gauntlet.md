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

**One lookup of 248,322 did not find a saved record.** Its key stood at the edge of the eclipse, with 26 honest members and 150 attackers in its home, and its machine's queue was half a second late. The lookup of a proved crowd ended after one patience,
whoever was silent. [elders.md](elders.md) has the cure.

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
