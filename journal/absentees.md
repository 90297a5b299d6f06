# Who can have signed bounds what is missing

[The design](../docs/design/absence.md) has the rule, and [testimony.md](testimony.md) and [witnesses.md](witnesses.md) the ones that it changes.

## The problem

At 1b7f746a a doubt often outlasted its cause, and members who had all lost their disks still denied saved keys. The causes were traced by logging each member's tally every 10 s in a real history, `load5.py --faults=empty,all,kill,old` with seed 233893, 36 nodes and 20% liars.

| After | The tallies showed | Cause |
|---|---|---|
| A restart of all | 10 to 26 members owing, for 80 s | Most were honest. Each owed strays that every caller held, since a holder forgets acknowledgements when a member comes back. A sample excused only those who had stayed, and nobody had |
| 22 of 39 on backups | 5 stayed, 5 owing and 5 dead, unchanged until the run ended | Liars who owe were as many as those who stayed. Saved records were unconfirmed too |
| A night, in diaries of clubs with 30% off each evening | Nearly no absent key was answered | One missing member left a doubt |

The first guess was that liars caused all of it. In the first row they were a quarter of the owing.

## The rule

One count, the `absentees`, has all who can have signed without the member. It is the same for every key, since a few who are on by themselves hold them all.

| Change | Evidence | What it gives up |
|---|---|---|
| A missing minority of under 8 leaves no doubt, among up to 112 members | A record needs 8 receipts | What they saved with newcomers, or with liars who pose as having been off |
| After a short absence there is none if over 55% of over 32 members were away, and under 20 are unaccounted for | No writer saves then, and a record is sent to 20 | The same |
| After a minute, those who owe and have given nothing count as signers only beyond a quarter of all, and three who stayed outvote them about records | An honest holder gives something | An update whose holders all refuse for a minute, beside three liars |
| A member that has lost its disk waits a minute before it believes a count, and each lost member stands for a missing one | Liars are listed first | "Not found" in that minute, unless most bootstrap peers or 16 members vouch |
| A reader that is back from a long absence asks for 8 replicas from its first moment | Its disk says how long it was away | Nothing that was measured |

`neighbourhood.believes` is now the only test of a testimony. It replaces three for an absence and two for a lineage.

The last row is a wrong answer that a new test found. A member that was still joining had judged nothing, so it had no doubt, and four liars made it deny a saved key after 420 ms. That is probably what was left of soak seed 2003038.
Reading found another: a member that remembered 280 lapsed neighbours noted no more, and so saw no shift. Under 30% churn an hour that takes under a day. The oldest now give way.

## Results

Each is one run on four busy cores. The two histories have the same seed, but a fault's members and timing differ between runs, and the first also met stalls of the disk.

| Real processes | At 1b7f746a | With the rule |
|---|---|---|
| That history, healed: absent keys that failed | 27 of 196 | 3 of 228 |
| Saved keys that failed | 98 of 1,767 | 2 of 1,912 |
| Failures as `holders_catching_up`, bulk lines included | 384 | 3 |
| `stories.py emptied --liars=5 --off=3`, runs with a denial | 4 of 12, in an earlier check | 1 of 3 at first, and then 0 of 12 |

The changes were not measured apart on real processes. Each has a simulated test. The soak's clubs from 2003000 had no wrong answer in 26 seeds, with the first form of the rule.
Seeds 2003007 and 2003008 still answer under 4% of their absent keys, since under a fifth of their members stay on and the simulator has no founder.

The package had 5,624 lines and 6 timers at 48d5d43a, and 6,785 and 7 before this. It now has about 6,980 and 7. The aim was to shrink it, and that failed. The rules that look doubled are not:
`orphan.go` covers members who stayed and took over a silent set, and warnings by hearsay keep newcomers from holding each other in doubt.

## What the first form got wrong

A count that ends a doubt has to be exact, where the earlier one only had to be above zero.

| Fault | Found by | Cure |
|---|---|---|
| Members that the operator had forgotten, or that had lost their disks before a restart, dropped out of the signers | Reading | They count until the absence ends |
| The last member to join was not on disk, since a list was saved only once it had grown by a sixteenth | Another seed of a test | A list of up to 128 is saved at each join |
| A member that lapsed just after the return was in no count for a minute | Reading, while tracing that | The census looks at the lists |
| An emptied member takes itself for a client until a stranger reaches it, and clients asked for no witnesses | The real story | It asks for them in its first 20 s |
| A source that caught up after its comparison was never compared with again, so newcomers waited for 25 honest members | The tallies | It is, and after a minute a sample is enough for anyone |
| The lapsed were now counted over the whole network, so 8 of them kept records unconfirmed beside a holder that refuses for ever | `TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord` | After the wait its word settles records |

## The morning script

`morning-doubts-absent-keys` demands "not found" a minute after 20 of 32 members return to one holder, while 11 who have saved with it are off. Three things stand against that.
One member's word ends no doubt unless the others have joined through it alone. A reader takes 11 of 32 silent members for a partition. And the hand-over took about 105 and 85 s in two runs, in which the members did lack records.
A first copy changed only whom they join through, and failed in both runs. [The present copy](../lab/scripts/absences/morning_hand_over.py) allows `network_split` while the 11 are off, and then brings them back. It passed its one run, and has since got the minute for the hand-over back.
That reason comes before a holder's, so the copy no longer sees a doubt that outlasts the hand-over. The logged tallies of the second run showed that it ended with it.

## What was not built

- **Counting the liars' share among the signers,** whatever they say. That is sound against liars who pose as having been off. But then 3 missing members of 20 leave a doubt, and one of 36. It was built first, and dropped on seeing the diaries. Those who say that they stayed count instead, so a liar gains nothing by vouching.
- **Dropping a source that answers calls and shows nothing.** No honest holder does that, and the lab's `owe` does. A liar would only say that it is busy, so the rule goes by time, and its tests have both lies.
- **Not counting members who were silent before the absence.** One of them can have come back in it. With liars who owe, the count at a home on backups would still have been level.
- **Taking a belief back.** A lost member that has believed is a witness for the next within seconds, and would have to be told apart from one that stayed.

## Histories that look alike

`holder_lookalikes_test.go` plays each pair, and [limits.md](../docs/limits.md#what-no-design-can-do) states them. The members who could tell are off, and nobody who is on has heard of what they did.

| A key is saved by | It looks like | The node |
|---|---|---|
| One member with newcomers, in a minute or a night | One leaver | Denies |
| Four members with four liars who say that they were off | Four leavers | Denies |
| Three members, while the rest go back to images of a minute ago | A power cut | Denies |
| A server's few members with newcomers, while its line was down | Their leaving | Denies |
| The members of a founder that is on an image of its first day | A founder that never had any | Denies |
| The members of a lost founder, whom two liars hide | Its two friends | Denies |
| A shift of 8, for whom 9 liars of 45 speak | 9 who stayed, and 8 leavers | Denies |
| A shift of 8, for whom 4 liars of 20 speak | 4 who stayed, and 8 leavers | Times out |
| A last holder, while the rest are on backups | A leaver | Times out for 32 minutes |

The last pair is also why absent keys still time out where a whole replica set has lost its disks beside liars. To answer there is to believe five liars among emptied members.
