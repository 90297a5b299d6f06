# After faults, members were unsure of all their keys for minutes

The fixes of [K1](k1-stranded-copies.md) and [K4](k4-serving-before-catching-up.md) caused this.

**Found by** the audit, and by the tester who checked a record of requests against the promises, on real processes.

**How it showed.** In `storms` (seed 61), between outages, half of the lookups of absent keys timed out, and a third of the walks through pages. Members were unsure for about 100 s after 18 of 50 had been paused. No answer was wrong.

**Cause.** A build that logged every member's doubts had up to 90% of them unsure after each storm, and over half for 30 to 60 s. Nearly all were waiting for a holder that had said that it owed copies.

- A holder said so for any copy that three members had not acknowledged. After a fault every holder has some, and nearly all are at their homes already.
- The member could not see that, since it was told only yes or no. One yes made it unsure of every key.
- It asked its dozens of holders one after another, with pauses of up to 10 s.

A second cause was in [K9's fix](../lookups/k9-polls-after-a-collapse.md). A member that was catching up said that it had something under a key even if that was a withdrawal, or what the reader had already. In a home that had mostly left, each newcomer made lookups time out.

A third was older. Members that were resumed after a pause took its backlog for an overload, and warned their neighbours, who believed that for a minute. If many members left in that time, those neighbours took them for slow, and timed out.

And after all members had restarted, each began to offer its own records again, to homes that signed nothing yet. Those offers filled every upload cap with retries, and catching up waited behind them.

**Fix.** `replication/creditor.go`, with `pursuit.go`, replaces the rules about holders who are busy, silent or back again with one: **a holder has to name what it has.**

- A call can ask for the versions that are owed, 48 at a time. A neighbour that refuses a `Pull` is asked for those in that span. The member is unsure of the keys of those that it lacks, for up to 10 minutes, and silence does not end that.
- It goes on through the list for as long as it has most of it, and asks all holders side by side. Once it lacks 48 it stops, and is unsure of the keys that the list has not reached.
- That wider doubt is all that a liar can use. So a member has none if most of its neighbours are settled, and says in its comparisons whether it is itself. Otherwise it lasts a minute at most, or 10 for a newcomer.
- It also lasts 10 for a holder that has sent a record which the member lacked, and the member asks for one. At first it did not, and a tester had 404s when 45 members came back to one holder of 10,000 new records (`TestMembersWhoComeBackWaitThroughALongHandOver`).
- A member that missed the roll call is called again, and so is one whose radius has shrunk since, or that offers what the member lacks. A holder that has just restarted says that it may owe.
- A newcomer that lacks much notes on its disk until when it is one, so a restart does not cut its wait short. At first it did not for a holder that was too busy to name anything (`TestNewcomersWhoRestartBeforeABusyHolderHasNamedAnythingGoOnWaiting`).
- A member that is catching up speaks only of live records that the reader has not named.
- A member warns of no overload in the 15 s after a pause, unless it has just had another.
- While a member catches up, for 20 s at most, its backlog of publishes goes one at a time.

Keeping acknowledgements on disk lost on paper. It mends only a restart, and a home may have lost its own disks meanwhile. Asking the member what it has is right in both cases.

**Tests.** `replication/creditor_test.go`, `TestAKeyWithoutRecordsIsNotFoundSoonAfterAllMembersHaveRestarted`, `TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole`, `TestMembersThatAreBackFromOnePauseWarnOfNoOverload` and `TestAnOwnerThatIsCatchingUpOffersOneRecordAtATime`.

| On real processes, each once, on a machine with several times more to run than cores | Before | After |
|---|---|---|
| `storms`, seed 61, between outages: absent keys | 55.6% | 98.7% |
| the same, walks through pages | 68.1% | 99.1% |
| The tester's plan in which all are killed: lookups that failed | 16.0% | 0.6% |
| 70 newcomers to one holder of 5,000 records at the least cap | no hand-over in 330 s | all found after 4 minutes, no 404 |

The last two also owe to [leaving the upload cap to lookups](../overload/x-survivors-uplinks.md). Two runs of `storms` on the way, in which nodes were starved of processor time, were far worse in the minute after the second storm.

**Cost.** A flag in `Compare`, and two flags and a list in `Compared`, and one entry on disk, all of which the release before ignores. Each member that catches up reads 22 bytes for each copy that it is owed. Members who miss a roll call get three more calls, and from a newcomer in a new home about eight.
If the only holder leaves for good in the middle of a hand-over, its newcomers time out on absent keys for the rest of their first 10 minutes.

**What is left.** Absent keys miss the 99% in `storms`, in the half minute after an outage has ended or a neighbourhood has left.

Where most of a home is new, one liar who names versions that never come keeps it unsure for 10 minutes. So does one who signs a record for the purpose, where most of a home has just come back. Either looks exactly like the only holder of a large library. `TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly` is expected to fail on that.
