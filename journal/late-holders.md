# A sole holder who answers late

## The problem

All members but one come back on backups. The one that has the updates answers seconds late, and two liars say that they stayed and have nothing more. Readers got the old versions as settled
for as long as the delay lasted. [A real history](after-a-fault.md#a-sole-holder-who-answers-late) found that. It has three causes.

1. A reply after 3 s was dropped as unasked, so such a holder looked dead, and nothing could be pulled from it.
2. Two who say that they stayed outvote one who is not heard out. That is safe for a prompt holder, since readers ask it themselves.
3. The round of catching up can end, and the absence with it, before the first late reply comes.

## The rule

The endpoint remembers the repair requests that it has given up on, and tells the repairer of a reply within 10 s. It needs no timer for that, and nothing else hears the reply, so
histories without a late member stay as they were. A source that has answered late within the last minute gets twice its delay for each request, up to 10 s. Until it is heard out it counts as owing,
nobody outvotes it, and answers name it as indispensable. That ends 10 minutes after the return.

The rule applies only if something can have been saved without the member, and either it has lost records or at most half of those whom it heard have stayed. A restart on its own disk among members who stayed is not affected.

| Option | Outcome |
|---|---|
| Let nobody outvote a silent member for the first 10 s | Not built. It would close the gap before the first reply, and slow down every return beside a dead member |
| Begin the absence again at the first late reply | Not built. The others have settled by then, and would end it at once as a quorum that has stayed |
| Give up on a late source that gives nothing for a minute, as on any who owes | Built, and it failed on real nodes. The slow holder stayed `joining` for the whole fault, and in its last seconds one walk had six stale records and lacked an owner. A liar could buy the full time with one record anyway |
| **Wait while it keeps answering late, for 10 minutes at most** | Chosen |

## Simulated results

These are the tests of `internal/dht/late_holder_test.go`, with 22 restored members, two liars and two lookups a second. They begin about 2 s after the holder's first reply.

| The holder | Wrong answers without the rule | With it |
|---|---|---|
| Is 3.5 s late | 102 of 109 | 0 |
| Is 8 s late | 3 of 100 | 0 |
| Is 2.8 s late, with 150 updates | 19 of 120 | 0 |
| Is 3.5 s late, and refuses to compare for two minutes | 180 of 360 | 0 |

**What a liar gains.** One that answers late and owes for ever keeps a restored home's records unconfirmed for 10 minutes, for readers who are just back or hear under three who stayed. The records are still shown within 5 s.
A test holds it to that. None of the lab's attackers does it so well. The next table has 40 nodes and 20% Sybils, with 80% of the nodes put back on old disks, and three seeds. Its figures are for the two minutes after the return.

| Sybils | Saved keys settled without the rule | With it |
|---|---|---|
| `stall` | 100%, 100%, 100% | The same |
| `owe` | 61.8%, 65.9%, 46.6% | 61.8%, 65.4%, 46.6% |
| `stall` and `owe` | 100%, 100%, 100% | 95.5%, 98.4%, 95.8% |

In the next 11 minutes the rule changed none of these shares. At least 99.4% of the records were shown within 5 s with it, and no run had a violation.

## Real results

These are runs of `lab/scripts/run history --faults=sole`, with 45 members and 11 liars, on four busy cores. A seed does not fix the identities, so the runs are not pairs.

| Build | Seed | Stale records during the fault | Lookups of live keys that failed in or after it | Broken rules |
|---|---|---|---|---|
| Without the rule | 1 | 26 | 7% | None |
| Without the rule | 2 | 310 | 4% | None |
| With the rule that gave up after a minute | 1 | 15 | 32% | `missing` once, and `watch_behind` once |
| With the rule | 1 | 7 | 31% | `watch_behind` twice, for one watch |
| With the rule | 2 | 6 | 35% | None |

## What is left

- **Stale answers are fewer on real nodes, and not gone.** They came throughout the fault, at members and at light clients, and were not traced. A home there has about five liars, and three who say that they have no doubt are enough
  for a reader that does not count as just back, which is [a limit](../docs/limits/lookups.md#you-can-get-an-older-version-or-none). A member counts as just back only once it has caught up. Both are the reader's rules, in `lookup/sources.go`.
- A reader decides how many it needs when its lookup ends. If it has heard the holder out meanwhile, three liars are enough against the answers that it got before. That gave 1 stale answer of 45 in a simulation with five liars and a delay of 9 s.
- Until its first reply has come, a late holder cannot be told from one that is off, and two liars outvote it. So they do if it is over 10 s late.
- A watch whose lookups had failed five or six times went on showing the failure for over 75 s after the fault, in two of the three runs with a rule. Its next lookup is due after 128 s, or when a budget of 600 bytes a second allows.
  That is the likely cause, read from the code. The rule did not change it, but makes lookups fail for longer.

## A second reading, and why the rule was taken out

A model that wrote none of the rule ran it on real processes, on six cores that several runs shared. **It cures what it was meant to, but breaks the promise of 99% after faults that the default history plays.**
So it was reverted, and late-holder is open again. The sections above describe the commit "replication: wait for a holder who answers late".

These are runs of `lab/scripts/run history --faults=all,old --nodes=36 --rate=15`. The last four ran at the same time, and their builds differ only by the rule. The first two lost processor time to a test suite.
The build of the second also lacks the cures of [denials.md](denials.md).

| Build | Seed | Live keys that failed on the healed network | All failures there as `holders_catching_up` | Broken rules |
|---|---|---|---|---|
| With the rule | 3 | 45 of 960 | 148 | `success`, `absent_answered`, `gateway_success` |
| Without | 3 | 3 of 877 | 2 | `absent_answered`, `gateway_success`, `never_saved` |
| With the rule | 3 | 73 of 836 | 737 | `success`, `absent_answered`, `gateway_success`, `watch_behind` |
| Without | 3 | 0 of 840 | 0 | None |
| With the rule | 4 | 7 of 826 | 164 | `gateway_success` |
| Without | 4 | 0 of 824 | 0 | None |

No honest member is delayed in these faults. The likely cause is read from the code, and was not traced. The lab's liars both stall and owe, and one slow reply a minute makes such a liar a late source.
Nobody can then outvote it for 10 minutes, for a member that is back on an old disk, however many have stayed. The simulated 95.5% with `stall` and `owe` above was the same warning.
A next attempt could let a majority that has stayed outvote a late source, or end the wait for one that has given nothing. It must pass these faults as well as `sole`.

What the rule gains is real. With `--faults=sole --seed=1 --calm=150`, 7 records were stale with it. Without it 258 were, and one saved key was not found. In and after that fault 42% of the lookups of live keys failed with it, and 6% without.
The test that replaced the known bug's was stricter, since it read throughout the first minute and then demanded the update.

### Watches

After that fault 12 of 35 failing watches took over 60 s to show a page again, and the slowest took 157 s. Lookups were failing for the first 60 s of that. Without the rule one watch was failing, and took 10 s.
After a plain partition of 130 s among 30 members, all 47 failing watches recovered within 46 s, with the rule or without.

From the code, two things hold a watch back. Its caller waits 128 s after a fourth failure in a row, and 17 minutes after a fifth. Its polls wait until the failed lookups are paid for at 850 bytes a second.
I tried making those cheaper, by not reading an unsure home again for a watch that is already failing. That did not help: 22 of 33 took over 60 s, on busier cores.
The smallest cure left is to forgive the polls' debt beyond `probeGap`. It was not built, since it would give up the bound of 1 kB a second in an outage.

## The second attempt

This one is in the product, in `replication/backups.go`. It applies only to a member that is just back on a backup, and only until a minute has passed and missed versions have stopped coming. A late reply earns a liar nothing.

1. Each source that it awaits has 10 s for a reply, so that it can be pulled from.
2. While those who have kept their records and are heard out are at most a fifth, they outvote nobody who may have run.
3. It tells readers of its backup, also while it is catching up. If most do, a third of the replicas must have no doubt, where 3 were enough.

The test then showed an older bug. A holder that has no place yet owes all its records, and shares none. Once it had a place it owed nothing, and its neighbours dropped it without pulling. They now compare with a source whose radius has grown.

`TestLiarsDoNotOutvoteASoleHolderWhoAnswersLate` reads at a client and at the members from the first second on, with delays of 2.5, 3.5 and 8 s, beside two liars and beside five. It passed on 8 seeds.
[The cost](roll-call-witnesses.md#what-it-costs) is that records can be unconfirmed for about a minute after most members have been restored. **The histories on real nodes were not run again.**

A holder that is over 10 s late, or brings nothing in the first minute, is still outvoted. Until then it looks like a member that has died or a liar that stalls, and both are there on any day. Waiting until it lapses would be safe, and would cost up to 32 minutes after each such restore.
