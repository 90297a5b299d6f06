# A second reader's verdicts since 676ef0fa

Up to b76366a4, this covers each test, scenario, checker rule, mutant and expected failure that has changed since 676ef0fa, and each row that has moved among the limits. The reader wrote none of those changes. Figures are simulated.

## What was weaker

| Change | Finding | Now |
|---|---|---|
| `as-deployed` stopped at five live providers | A lighter load under the same bounds. With the old load, `lab/cuts deployed` has a p99 of 1,475 ms against 1,200, and 50.8 kB against 45. [The lighter one](../enough-online.md) had 1,178 ms, and 8.7 kB less | The load is restored, and the miss is in [bugs.md](../../docs/bugs.md). `lab/cuts deployed-enough` has the lighter load |
| `TestNoSideOfAPartitionDeniesWhatTheOtherHasSaved`, which replaced a test of the small side | Its liars did not lie. The cut replaced the tap that made them, so they gave the record to the other side | They show nothing and pass nothing on, and the reader must time out. All eight cases pass |
| The test of recent disk images, and Q8's | Each had been an expected failure, and its replacement passed by leaving out the case that still fails | Both cases are expected failures again |
| `TestTheSmallSideOfASmallCommunity...` | Its readers run for 5 minutes before the cut, where they ran for 1. A younger one denies the record | That case is the expected failure young-reader |

## What is as strict, or rightly changed

| Change | Verdict |
|---|---|
| giver-dies, when it became an expected failure | Right. The set-up and the demand were the same, and the bug had its row |
| giver-dies, now an ordinary test that allows time-outs for 30 s | It is weaker than at 48d5d43a, and stands. The giver may be a paused holder of saved records, so an earlier answer could be wrong. No answer may be wrong, and all must settle once the giver is found silent. The 30 s follow from four missed calls, though they were chosen after 20 s had failed |
| The tests of the morning's members, of a lost file of the vault, of an owner's withdrawals, and of `forgottenOffer` | They stand. Each accepts a time-out only for a key without records while a member is missing, shows no old version meanwhile, and demands "not found" afterwards |
| The expected failures leavers-keep-doubt, U6 and busy-bridge | They stand as tests of limits. The first two pass only with `forget`, so the waits themselves are not cured |
| The other former expected failures, and seven soak seeds that were "Open" | Stricter. Seeds and workloads are unchanged |
| Soak seed 11523 | It was made to pass, stormed again, and is now "Open". That is a little weaker than its expected failure at 676ef0fa, since any storm is excused. Its row is back, and no wrong answer is excused |
| `TestAFifthOfLiarsCannotMakeALargeClubDeny...` | This check's expected failure, since cured. The set-up is the same, and what is left has an expected failure of its own |
| `TestOneNeighbourWithEndlessNewsCannotDrawOutARestart` | It stands. The ratio of 4 is gone, but that allowed 4.6 s at 676ef0fa, and the new bound is under 1.7 s |
| `TestOurOwnCallsLeaveBackgroundWorkItsShare` | The padded case has the old bytes and bounds. The other is new |
| `TestPlacedIDsMakeUnderOneAnswerIn100000Stale` | Stricter. It takes a follow-up to be as quick as the first request, so jitter is left out |
| The attackers `stall`, `bluff`, `recant` and `linger` | They now aim at the budget, which is their best reply where it applies. Where it does not, as for keys without records and hot keys, they answer up to about 70 ms sooner than they could. Those tails may be a little too good |
| The checker's excuses for denials and unconfirmed records | Each is narrower. The one for partitions still covers two open bugs, as [promises.md](../../docs/promises.md) now says |
| `peak-failure` | Stricter, since a time-out no longer meets its bound |
| `light-deployed`, `placed-large` and `third-return` | They are copies, without a change |
| The tables of verdicts and tallies, and `TestAnOwnerBeyondAPartitionIsNotOffline` | They stand. No case settles that did not, unless a census or a credible testimony has been added to it |
| The mutants, the mock listers, the founder's name in a list, and the layers | They make the same weakening, lie or demand. The three mutants that were rewritten are still caught on seed 1 |
| The tests of the gateway, the public tracker, the door and shards, which are all new since 676ef0fa | Later changes adapt their set-up or add demands |
| The copy of the script `withdrawal-leaves-no-mark`, which no list names | It stands. Its set-up accepts a time-out only as `network_split`, and only if a holder has shown the withdrawal. Its final demand is unchanged |

## The limits

The standard is that of [the check before](check-since-48d5d43a.md#the-limits). An unconfirmed record is no success, so an old version stands where doubt in the honest history would be about saved records.
A time-out for a key without records breaks no promise. So a false "not found" stands only where a time-out would leave a network without any fault unable to say "not found" at all. A time-out stands where the other history has a wrong answer.

| Row | The honest history | Verdict |
|---|---|---|
| Recent disk images, and unknown signers: an old version | A power cut or a night, after which one member has left | Stands. Every record would be unconfirmed |
| The same: "not found" after a short absence | The same power cut | **A bug,** few-missing. After 12 minutes the node already times out |
| A lone server whose line was down | Its members were asleep | **A bug,** few-missing. A club without a server already times out then |
| Over a quarter of a club lie, or two liars join a lost founder | They did stay, or are back | **A bug,** liars-vouch. The doubt would cost only keys without records, and `forget` ends it. The two can be a seventh of the community |
| The link's maker, a founder or most bootstrap peers lie | They are honest | Stands. They could as well have led to another network |
| A founder on a first day's image at its old address | A lone founder restarts | **A bug,** first-day-image. The row said that nobody could end that doubt, which `forget` now does |
| Eight have left, all folders have moved, U6, giver-dies | Others have saved something meanwhile | They stand. These are time-outs, and the other answer would be wrong |
| A bridge that is busy for 32 minutes | One liar | Stands. Records would be unconfirmed for good |
| Under 8 of up to 32 members save with liars' help | An ordinary day for the reader, and a club's evening for the writer | Stands |
| The same, with a third of the members and a reader that has just started | A morning with 11 of 32 off | **A bug,** young-reader. Only a script demands that answer, and no liar is needed |
| A quarter to a third are cut off, and liars answer on both sides | Two outages | **A bug,** liars-on-both-sides. Neither refusing to save nor a time-out breaks one of the four promises. With 60 of 200 cut off beside 40 liars, 5 of 6 saved records were denied, and 4 of 6 at 676ef0fa |
| A gateway on the smaller side gives an older version | | Stands. Only a healed network promises the latest |
| Each side has lapsed from the other's lists, and a newcomer with only liars | The others have left, and a real network | They stand, as before |
| A lucky sample of over 64 members | A quarter have stopped | **A bug,** Q8. A census tells them apart, and "unknown" breaks no promise |

The members of `TestAFifthOfLiarsOnBothSidesOfAPartitionCauseNoDenial` all answer before the cut. The reader's bar is then 62% of them and the writer's 45%, which overlap by 7% and not by the liars' 20%. With 85% answering, as in the lab's scenarios, they overlap by about 20% of those. So the scenarios hardly show this bug.

Seven rows were in both pages. They are now only among the limits. One of those is shown by `TestHonestPeersWhoAreSuddenlyLateAreNotTakenForDeadBesideAMinorityOfSybils` with `LANTERNWAY_TEST_SEED=6`.

No other row was found to have ended. Soak seeds 5013 and 5045 still fail, and so do the three other tests that bugs.md names with a seed. The row about 54 members on old disks was rightly removed, since its seed passes. The rows from real nodes were not run again.

## Three arguments that were read

| Part | Could it give a stale or a lower version? |
|---|---|
| The holder's budget | Never a lower one, since the marks come last. A stale one needs every honest holder to miss its budget, which is what the derivation bounds. A liar can turn the budget on with a live record of its own, and the derivation assumes that it is on. The documents said that only keys with over 20 owners need a follow-up. An answer has room for about six records, so smaller keys do too |
| Shared readings | No. A caller joins only before the job has begun, and the reading looks at nothing before then. Each caller's search applies the marks again |
| Shards | **A lower one, which is mended.** The parent marked only the records in a shard's answer. In a search of several keys, another could take the place of one that ended before the caller got it, and had no mark. `TestARecordThatTakesAnothersPlaceInAShardsAnswerHasItsMark` shows that. Otherwise the driver filters by the parent's marks, and searches again if a record drops out. A shard also lacked its parent's measure of how many usually answer, which made it deny keys in a partition. It has inherited that since 1909af7d |
