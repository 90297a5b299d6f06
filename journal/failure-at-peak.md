# Why a failure at peak outlasted its cause

Figures are simulated unless they say real, and each is from one run. [The manual](../docs/overload.md#sharing-a-full-cap) has the rules.

## The problem

In `third-return`, three peers in ten are killed under load and come back after 40 s. Of the lookups of saved keys, 85% succeeded in the outage, 79% in the 20 s after it, and 80% in the minute after that. Several soak seeds at the least cap never recovered at all.

I had every datagram counted by purpose and type, and every failure by reason, in steps of 10 s. Most runs had 110 peers at the same load for each, which takes a minute. That is *the small run* below.

| Small run, MB in 10 s | Calm | 10 to 20 s after the return |
|---|---|---|
| First questions to the home | 36.0 | 29.0 |
| Questions to sources | 2.9 | 12.9 |
| Answers that name sources, which are half as long again | 1.9 | 10.8 |
| Repair | 1.6 | 3.7 |
| Requests turned away, in thousands | 0 | 5.8 |

Calm took 76% of the caps. Repair itself was small. The cost was in what readers paid while it was unfinished, and that kept it unfinished.

## Five loops

1. **Readers starved repair.** A purpose is sealed, and a request was turned away unopened once answers had used their half of the cap. Repair's eighth applied only to what got past that. A session of seven requests then nearly always broke.
2. **Members stayed behind for 30 s and more.** A full cap made a round wait for every session, liars' too, and retry the broken ones. One round in six then began again, because 3 of 16 single pings were lost. Others began again because a dropped call had widened the radius.
3. **They named sources meanwhile,** three in each answer, and readers asked them all. Afterwards they named each Sybil that had said "there is more", for every key, since Sybils claim the widest radius.
4. **Writers took the uplinks that their holders needed.** In soak seed 1080098 they sent the record again, round after round, to members who had kept it and could not sign yet. Their renewals then went before repair, at both ends. Publishes and renewals were half of all bytes.
5. **A push never ended.** After a mass restore, any member with a full cap found a copy that most of its home lacked, and began to push its whole store. In that seed 19 of 24 did. Each refused pulls, and each was awaited by the rest. Every new publish was one more copy to push.

## What each change gained

Success of saved keys in the small run. Each row includes those above it.

| Change | Outage | Return | After |
|---|---|---|---|
| Before | 94.8% | 91.6% | 98.5% |
| Answers get three quarters, repair is sifted out, liars are not named, catching-up members' sources wait, fewer rounds begin again | 97.8% | 94.5% | 99.8% |
| A call opens its session, and a source that is often named is called sooner | 98.3% | 97.2% | 99.98% |
| A round ends among stayers, by its timer | 98.3% | 95.8% | 99.5% |
| [Requests without padding](short-names.md), and repair takes turns with renewals | 99.7% | 98.5% | 99.9% |
| That round ends at once | 99.7% | 98.8% | 100% |
| A member names no sources while most of the home has stayed | 99.7% | 99.6% | 100% |

The changes within a row were not measured apart. The fourth row shows how much a run varies: I could find no harm that it does. The outage itself was a matter of capacity, so the padding decided it.

At full size, the outage then had 98.2 to 99.0% in three builds. Its failures were refusals at the members around hot keys, in the first 20 s. Three changes together made that 99.5%.

- Probes of the retries ask for short names alone, where the reader's list is of age. Lists fell from 6.5 to 1.7 MB in 10 s.
- A busy member is not asked through two others as well, if plenty have answered. Those requests fell from 3.6 to 1.2 MB.
- A member that serves takes over the keys of the dead three sessions at a time while its cap is full. That showed no gain in bytes.

| Seed 1080098 | Publishes saved | The storm |
|---|---|---|
| Before | 35% until it was stopped | Stopped the run |
| With the second row above | 35% | The same |
| Pushes leave out new publishes, and writers' later rounds have an eighth | 32% | Renewals took the place of publishes |
| Repair takes turns with renewals and has its own share of answers, members who keep a record are asked every third round, and no padding | 64% | Ends after three minutes |
| All changes, over the whole run | 85% | None |

With all changes `third-return` meets its bounds on seeds 7 and 8123, where the outage has 99.5 and 100%, and the return 99.3 and 99.7%. On its own seed it does so in a run that was cut to 72 s. Of the 14 soak seeds that were open, 12 passed. Four of those had other causes and may pass by chance, and 1090203 is still slow, so they stay open. Seed 1070071 was not run.

## Retries under shortage

With half of the honest members off, the load is more than the caps carry. About half of all lookups need a round, and the budget of one in ten left most of those waiting for their deadline.

| Rule | Outage | Return |
|---|---|---|
| One retry in ten jobs | 72.7% | 80.1% |
| The same with a free second round, and a lookup that is refused twice ends | 67.8% | 81.0% |
| Two rounds are free while calls only wait for the cap | 71.4% | 85.7% |
| That, and a lookup that is refused twice ends | 67.8% | 81.7% |

No rule makes capacity. The third was kept, because it turns slow failures into refusals at once, and those fall on all keys alike. A lookup that is refused a later round ends once it is 3 s old, since some still settle on late replies before that.

## Wrong guesses

- **That the comparisons themselves were the cost.** A member that returns sends about 150 kB for them. Naming their unfinished business to readers cost several times that.
- **That a quorum of 8 stayers could end a round.** Sybils are 8 of 28 neighbours about one time in six, and they answer first. It takes 13, or most of those who answer, and each neighbour that says it has stayed still gets one session.
- **That a session need not wait for its call.** Repeating the first comparison after the call cost a slow holder a round trip, and a round then ended before it had given anything.
- **That a busy holder always says so.** At the least cap it can tell 37 askers a second, and 53 members took it for dead. Saying `busy` now comes out of the answers' share, so it no longer shrinks while the peer's own calls wait.
- **That writers' probes could have short names too.** Under 40% loss, 3 of 21 seeds then left a publish unsaved, and none does without. I did not trace why.

## On real processes

`make peak` has the load and faults of the check that found all this. At 48d5d43a that had 88.1% of all lookups right within 5 s. These are two runs on six cores of a busy machine, and neither had a violation. They give the seconds until 99% were right again.

| Build | Right within 5 s | Kill 10% | Kill 30% | Pause 30% | Partition 30% | Kill 50% |
|---|---|---|---|---|---|---|
| 48d5d43a | 88.1% | 10 | 30 | 20 | 20 | Over 80 |
| Before the last three changes | 89.6% | 0 | 10 | 0 | 10 | 40 |
| With them | 88.4% | 0 | 10 | 0 | 40 | 30 |

Both miss the aim of 96%. Keys without records now [time out](split.md) while half of the members are off, which alone is 4% of all lookups, and the smaller side of the partition is about 2% more. In the second run the delay queue was up to 256 ms late, and success fell to half in the partition's last 10 s, which the first run did not show. A simulation of that partition does not show it either, and recovers in 10 s, so busy processors are the likely cause.

The audit's `storms` still fails on seed 61027, with 43% of the absent keys answered outside its outages. Its cores were overfull throughout, so that does not show whether the cause is the same as before.

## What is left

- A member that returns still has one exchange with every neighbour, and a session with each that differs. Under steady writes most differ a little, and two pulls in three bring nothing. It serves after about 10 s at peak, and after 0.2 s in a quiet network. A sketch of the difference would make each session one exchange.
- When half of the members return, few have a quorum of stayers, and recovery takes 20 to 40 s.
- Soak seed 1090085 storms while 164 members join at the least cap. Each then follows over 100 sources, since all radii shrink at once.
- Soak seed 5013 has no cap. Its members wait for holders who have left, by [the rule for absences](absence.md).
- A holder cannot tell a list's lookups from a person's, so bulk work is shed first only at the peer that does it.
