# Who counts in a roll call

This follows [the roll call](roll-call.md), which listed four holes from reasoning alone. Every figure is simulated.

## The problem

| Hole | Shown by | Outcome |
|---|---|---|
| Newcomers lift a small side over the bar | `TestNewcomersDoNotLiftASmallSideOverTheBar`, and on real processes with half of a club of 10 | Fixed |
| A member passes by an old, small roll | `TestMembersWithAnOldSmallRollDoNotPassOnASmallSide` | Fixed |
| "Busy" counts from a member that has lost its disk | `TestMembersWhoHaveLostTheirDisksAreNoWitnessesWhileTheyAreBusy` | Fixed |
| A call passes before the far holders are listed again | Not shown | `TestNothingIsDeniedWhileTheListsFillAfterALongPartition` passed on four seeds, with no change for it |

For the last, I also kept 32 holders of 90 members out of the small side's gossip for two minutes. Its roll fell to 60, and all 120 lookups at one reader still found the record. I did not trace which rule led them to it.

## The design

`rollcall/witnesses.go` has these rules. A *majority* of *N* is over (*N* + *L*) / 2, without the writer's least of 8.

1. A fresh identity is **new** until it has heard a majority in a network of 8 or more. A member that has lost its disk is not new, since it was on the roll.
2. Each peer keeps how many of its roll are **enrolled**, which is to say no longer new. A call takes its usual count, and also a majority of the enrolled, or the call's own bar if that is lower.
3. A peer that has not heard a majority since it started goes by the largest such count that a voucher has, or over a fifth of its roll. It waits for the whole first wave of pings, since liars answer first.
   It is spared that if most members have heard a majority since their own starts, and miss nobody.
4. The roll falls at a majority. That replaces the review at the writer's bar, which a club of seven could never clear.
5. "Busy" has a bit for a member that is new or has lost records.

The count of the enrolled rises only with members who answer as such. Otherwise a network that doubles at once would need more old members than it has. A few who stay new for minutes are counted all the same, or liars could keep the count low.

## The options

| Option | Why not |
|---|---|
| Do not list a newcomer until it has passed a call | After a collapse no newcomer could hold records, and churn would take the last holders before the wait ends |
| Leave those who say that they are new out of the list's size | Silent newcomers look like the far side. A founder with 200 newcomers, of whom 30 are silent, would never pass |
| Let newcomers adopt the larger roll and pass it on | Each would begin the wait anew, so under churn it would never end |
| Go by the dates at which members were first listed | A newcomer has no such dates, and would have to wait for the others' next review |

None of these was built.

## What it costs

**Newcomers no longer mend a network that has lost two fifths of its members.** It saves and denies again when those are back, after `forget`, or after the longest lifetime. That looks the same as newcomers on the small side of a partition.
The wait is each member's own, so a network in which nobody stays for that long needs `forget`.

These runs have 60 members, churn, 5% blocked pairs and a fifth of liars, for 12 minutes. Each cell has two seeds. "Before" is commit 2486be6d. The later build also has the other fixes of that day, among them [the one for a late holder](late-holders.md#the-second-attempt).

| What happens after two minutes | Saved keys, before | After | Absent keys, before | After | Publishes, after |
|---|---|---|---|---|---|
| Half as many again join | 100%, 100% | 100%, 100% | 100%, 100% | 100%, 100% | 100%, 100% |
| 80% restart on backups, beside liars who stall and owe | 99.9%, 99.6% | 99.2%, **98.2%** | 96.0%, 89.6% | 95.2%, 88.3% | 99.7%, 99.9% |
| All restart on backups, beside liars who vouch | 97.3%, 97.0% | **92.4%, 91.0%** | Not compared | | 100%, 100% |

The shares are over the whole run, with the fault in it. A Pong is 4 bytes longer. A network of under 8 members now pings them before each denial.

### A bound that is missed

This is the open bug `slow-homecoming`. When 45 members come back to much that they lack, under the lowest upload cap, at most 200 of 601 lookups should time out a minute later. None was denied in any run.

| Build | Time-outs on seeds 0 to 3 |
|---|---|
| Protocol 4 | 170, 159, 173, 85 |
| The roll call, at 2486be6d | 138, 254, 273, 224 |
| With these rules and the day's other changes | 333 on seed 0 |
| And a failed review is repeated only after two minutes | 235 on seed 0 |
| And a review may use a round of the last ten seconds | 421, 269, 323, 201 |
| And an overloaded reader calls only once its lookup has settled | 223, 232, 300, 228 |

The last three were not kept, since none meets the bound and the seeds differ by more than they do. Most time-outs say that the holders are catching up. The likely cause is that pings take the cap from that.

## What is left

These are from reasoning, and [a second reader has checked them](test-changes/checked-since-6c279caf.md#the-proofs).

| Case | The history that looks the same |
|---|---|
| Members with an old roll are a majority of it, and those who know better are no vouchers and at most a fifth of that roll | The network has not grown, and a fifth are liars who claim that it has. They could otherwise stop all saving after each night |
| Members who missed two falls of the roll are a majority of their old one, with the liars and one honest member who stayed | The roll has not fallen, and that member is a liar |
| Among 8 to 10 members, a majority admits newcomers and saves with them, while the rest are enough for a reader's bar, which is lower there | This one can be cured by giving such readers a majority's bar, at the price of "not found" with half of a club off. It was not tried |
| A newcomer without a link or voucher joins a side whose old members are at most a fifth of its list | A network that has just been founded, beside liars who claim a past |
| A newcomer was minted in an earlier run of the program, and has lost that store | It takes itself for a member that has lost its disk, and so is not new |
