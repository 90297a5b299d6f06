# Telling loss from death, and recovering from an overload

[docs/overload.md](../docs/overload.md) says what a peer does, and [overload.md](overload.md) has the earlier work. Figures are from real processes on five cores of a shared machine unless they say simulated. Each is one run.

## The problem

`make audit SEED=90417 PLAY=rush` at 29c9538 had 188 answers that lacked a live record after a calm minute, and 743 breaches of `behind`.

**Most of those answers were not wrong.** 181 had been cut short by their deadline and had a cursor, as the API says. The audit now counts them apart. The other 7 were wrong.

**The network had collapsed for good.** From 110 s to 430 s it sent about 110,000 packets a second where a calm one sends 18,000, and the audit's wire shed 65 to 84% of them. Hardly any node called itself overloaded.
A lost poll looks like a dead member. After 25 s every peer concluded that most members were gone. That lets users' calls go outside the window and retry without a budget, which kept the wire full, and it lets a lookup settle for the few whom it hears.
The storm ended only when the play starved the nodes themselves.

## Loss is not death

| Option | Verdict |
|---|---|
| Cut the window on loss | No. A sixth of the members are always silent, and after a disaster most are. |
| Ping again those who have answered, since survivors answer every time | No. After a disaster the Sybils are most of those, and could answer every other Ping. |
| Repeat silent polls | Not built. At 80% loss each way it takes a dozen tries each, or 50 Pings a second from a peer whose link may be the trouble. |
| **Count a polled member as alive while anything sealed comes from it** | Kept. It sends nothing, and Sybils have only their share of the polls. It is blind in a large network, where a polled member seldom writes. |

Such members count towards the share that is alive, so the window stays in force. If they are 40% and under 20% answer, the peer is strained.

What went wrong on the way:

- **I counted a bare `busy` as a sign of life.** The lab's Sybils name dead members at their own addresses, so every disaster looked like loss, and 15 soak seeds failed.
- **A bound of 30% over 32 polls** was too eager. At 40% loss each way 36% answer, chance took that below the bound, and lookups that should succeed timed out. So did 20% over 32. It is now 20% over 64.

| Simulated: 48 members share a link with room for twice their load, after a minute with a tenth of that | Datagrams a second a minute later | Lookups that succeed |
|---|---|---|
| Before | 16,400, for the usual 2,450 | 67% |
| After | 2,500, within 10 s | all |

## A peer without a list took itself for the whole network

With that cured, a story with 80% loss still had dozens of false not-founds. A node on an empty disk whose tries to join had failed, and that strangers could reach, concluded that it was the last member. It served with a list of one.
The logs of the real run show the same. It now does that only with a list from before, or if most of its callers answer and have no list either. That took the story's false not-founds to none.

## A round of catching up ran out of time in the peer's own queue

With those two, the audit had no wrong answer and the wire shed 0.3%, but `behind` still had 373 breaches. Eight nodes began to serve within 4 s of each other, a minute after their rounds had begun.
Their own lookups had kept their sessions in the queue, and a neighbour that had not been asked counted for nothing. A round's time now does not run out while its peer is congested.
In the next run the first 200 breaches were from four other nodes. Two of them served 20 s after their rounds began, under the rule for a neighbourhood that is all behind. That rule now waits while the peer's processor or link is full. The audit has not been run since.

| The audit's `rush` | 29c9538 | 04de9bd: loss, and the list | Also named sources and the round's time |
|---|---|---|---|
| Packets, and the share that the wire shed | 47 million, 52% | 27 million, 0.3% | 24 million, 0.3% |
| Settled answers without a live record, after a calm minute | 7 | 0 | 1, a record of 59 s that its owner had to renew |
| `stale` | 0 | 0 | **2** |
| `lost`, which counts time-outs too | 406 | 212 | 30 |
| `behind` | 743 | 373 | 596 |
| `unready`, `unfindable` | 2, 2 | 0, 0 | 0, **3** |
| Hot lookups that succeed in calm times | 18% | 15% | 63% |

The later columns include other work of the same hours. **Dense homes are now salted in this honest network:** 30 to 45% of all copies are salted ones, where 29c9538 had none. Some miss updates, which breaks `behind` in calm times too
(155 of 200 breaches in a run with a lighter hot key). The `stale` and `unfindable` answers were all for one such key. I did not prove that salting caused them.

## Patience stuck after an overload

In `opening-day` at half size, an idle network had a median of 753 ms a minute after its overload, and 721 ms a minute later. Patience goes by the median of 128 polls, and a routine poll replaces one in 6 s.

| Option | Verdict |
|---|---|
| Forget the older polls once the latest 32 are all quicker | No. A run of quick replies must not shorten patience, since Sybils can be such a run. |
| Poll more after each surprisingly quick poll | No. By arithmetic it stalls at 1.5 to 1.75 times the true median, and the overload has used up the polls' budget. |
| **Let ordinary replies cause a fresh set of polls, from a budget of its own** | Kept. The median was 420 ms, with a p99 of 1,004. |
| And weigh a reply of under a third of the median three times | Kept, for idle clients. It was not measured by itself. |

| `opening-day` with `--set scale=0.5` | First publishes that failed, of 4,200 | p50, ms | p99, ms | Absent keys' p99, ms | Packets a lookup |
|---|---|---|---|---|---|
| Its bounds | | 450 | 1,000 | 1,500 | |
| 29c9538, seed 75 | 38 | 753 | 1,268 | 1,004 | 51 |
| 04de9bd, seed 75 | 143 | 420 | 1,004 | 932 | 51 |
| f37b785, seeds 75, 76 and 77 | 42, 32, 6 | 530, 476, 479 | 1,332, 1,068, 1,204 | 3,448, 1,217, 2,268 | 71, 78, 74 |

**No run meets every bound.** Between the last two rows a lookup came to take 20 more packets. I did not trace that, and named sources are my first suspect. The failures among first publishes vary too much to rank the builds.
Those that the log names were refused as busy, while under half of the members served. Catching up has the lowest priority, though publishes wait for it. Raising it is untried.

A lasting rise of 120 ms is still taken for congestion for two minutes. It had no part in these failures. Measuring the baseline afresh at the least window would also take others' queues for distance, so I left it.

## Jobs were charged for what they did not send

Each job was charged 12 KiB of the cap. Simulated, six lookups a second of 5 kB each let 30 of a library's 180 records lapse. A job now gets back what it has not sent when it ends, and none lapses.
A running mean of what jobs send would fall to nothing in a burst, which is just when the charge is needed.
