# How long a member goes on catching up

## The problem

When 14 real members came back together on empty disks, [three served after 20 s](histories-libraries.md) with under three quarters of their records. The audit's `rush` had the same symptom. They named their sources, so no answer was wrong, but the promise is that a member catches up first.

A test with 22 members at the least upload cap showed it at once, and its variants showed two more ways to serve early.

| Cause | What was seen |
|---|---|
| After 20 s, a member served if most of its neighbours were behind too, even in the middle of its sessions | 5 of 14 lacked 75 to 238 of 2,500 records |
| Liars who show nothing, and other emptied members, counted as through. They outvoted the few holders, whose sessions had been cut short | Members served after 15 to 45 s with under half |
| The same majority ended a round in which the holders had only said "busy" so far | Members served after 1 to 3 s with a tenth |

## The options

A liar can sign any number of records, with any dates. So nothing in the records tells an honest source from a liar, and when most of a home has lost its disks, no count of neighbours does either.

| Rule | Verdict |
|---|---|
| Go on while the store grows by some part in each round | That was the rule, with a half. A steady source falls below any such part in the end, and a liar can keep a small store growing for minutes |
| Let each byte earn time | It costs a liar 1 kB/s, so it is a time limit with more code |
| Do not count emptied members as through | It mended two of the four cases that were left, and let one liar's word mislead a home of newcomers for longer. A test caught that |
| **Go on while any one neighbour is filling the member, up to a time limit** | Chosen |

My first version began a new round for that. Each has a roll call of up to 140 members, and a liar could have caused one every few seconds. The round now stays open, and only the sessions with those who are filling are repeated.

`TestOneNeighbourWithEndlessNewsCannotDrawOutARestart` then failed, with 31 s against 1. So a member that has kept its store still believes a quorum of neighbours who have caught up.

The limit is 10 minutes, as for a member that is outvoted. If most neighbours are behind, readers have no quorum meanwhile, so it is 3 minutes. **That is the price:** after most of a home has lost its disks, a liar who keeps giving records can hold it back for 3 minutes, where it was 20 s.

At first those 3 minutes held for members with an earlier store too. A script on real processes, in which 20 of 32 members return to one holder of 2,500 updates, then had lookups failing for 90 s, where they had been right after 60.
That rule was the likely cause, so such members again serve after 20 s if most neighbours are behind, and name the holder as a needed source. The script has not been run since. So a home that was restored from old backups all at once could still serve before it had everything. [Lagging](lagging.md) has since replaced both limits.

## Results

These are simulated, with 4,000 records and the least cap. Each cell counts the members that served without a record for which they are among the closest 20, and which some holder had.

| Members, emptied, liars | Pulls count as filling | Offers count too, and a busy holder has 20 s to begin |
|---|---|---|
| 22, 14, 0 | 0 | 0 |
| 22, 14, 4 | 4 | 0 |
| 22, 8, 11 | 2 | 0 |
| 56, 30, 11 | 0 | 0 |
| 56, 40, 8 | 24 | 0 |
| 22, 19, 0 | 8, from the first second on | 14, all at the limit of 3 minutes |

In the last row three holders fill 19 members through 2 kB/s each. Those members served with 63 to 96% of their records.

## The audit

Three plays ran once each, with seed 90417 and the node of 303b0f4a. They shared four cores with other work, so they say little about the change, and all three fail. None had a forged, rolled-back, stale, falsely saved or forgotten record.

| Play | Seconds in which its wire was over 250 ms late | `behind` | Also |
|---|---|---|---|
| `founding` | 4 | 0 of 461 | `not_serving` 2: emptied members were filled for 110 s. `unready` 183: three restarted members signed while their role was `joining` |
| `storms` | 449 | 5 of 2,614, not read | Three lookups in four failed, which gave 473 `lost` |
| `rush` | 484 | 30 of 1,453 | Six lookups in seven failed, which gave 685 `lost`. One node ended with status 0 when the audit had not stopped it, which was not traced |

All 30 of `rush` are at one overloaded newcomer, and the records that I read had much the same signers. Probably those answered so late that it took them for gone, but that is not shown.
`rush` also had 3 `expired`. The two that I read were live when their calls began, and the audit's client may have read them seconds late, as its wire did.
