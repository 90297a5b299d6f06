# A check of the tests that changed since 6c279caf

A model that wrote none of the changes read every changed or removed line of the tests, seeds and judges, up to commit 2e409d85. It compared them with the authors' reasons
for [the roll call](roll-call.md), [settled records](settled.md), [holders](holders-since-the-roll-call.md) and [the tracker](tracker-reviews.md). Every figure is simulated, on the tests' own seeds.

No change lets a false denial or an older version pass that failed before. Several accept less availability or more traffic, and [one proof](#the-proofs) is none.

## The storm rule hides a rise in traffic

A collapse takes traffic of over 3 times the calm rate, while most calls fail. `lab/storm` no longer counts a lookup as failed if its records are unconfirmed as `network_split`.
Those lookups were settled before, so about as many calls count as failed as did then. But the traffic is not the same.

| Seed | Honest peers' packets at 6c279caf | Now | Highest multiple of the calm rate with no event in force, before and now | The old rule on today's code |
|---|---|---|---|---|
| 12402 | 358,950 | 596,570 | 1.5, 2.9 | Passes |
| 10357 | 340,114 | 604,705 | 2.4, **4.2** | Fails |
| 1090130 | 433,551 | 698,877 | 2.8, **4.0** | Fails |
| 10063 | 284,580 | 536,194 | 2.4, **4.4** | Fails |
| 10044 | 816,142 | 1,336,838 | **3.7**, **6.9** | Fails |
| 50695 | 646,273 | 941,525 | 2.5, 2.7 | Passes |
| 51156 | 852,670 | 1,153,909 | 2.4, **3.6** | Fails |

In 10357 and 1090130 the traffic stays at 3.5 to 4.2 times the calm rate for minutes, until the run ends. It is level, and in 10357 nearly all of the rise is sent for lookups. So it is a cost of each lookup, and no runaway.
The rule is weaker all the same, since it lets an unconfirmed record keep a run going. It stays, because a run that is stopped early is judged on fewer answers.
Those two seeds now show the cost as the expected failure `survivors-traffic`. A member sends 32 and 28 packets a second for lookups there, against 13 and 12.

## Tests that still catch their faults

| Change | What was taken out of the product | Outcome |
|---|---|---|
| `letRollsFall`, and the shifts whose record is now only findable | All doubt after an absence | The same 17 of 20 tests fail as at 6c279caf |
| More members are cut off with the writer, in `firstseconds_test.go`, `denials_test.go`, `newsplit_test.go` and `listless_test.go` | The reader's roll call | All 12 that were tried fail. That includes `TestAPartitionOfOver64MembersThatBeginsDuringAnOutageCausesNoDenial` |
| The partitions that heal during a lookup | Asking the silent holders again | All four fail |
| `TestHoldersWhoCouldNotTakeARecordDoNotVouchThatThereIsNone` | The doubt of a replica set that lacks room | It fails |

`letRollsFall` is a fair stand-in for two days without the others. It is a little more generous than the product, since it also makes newcomers count at once. That only lets more be saved, which these tests must then not deny.
Three tests still pass without the reader's roll call, as so few holders answer: those of the light client beside its inviter, of the small side of a small community, and of a key whose holders are beyond a partition.

These were only read, and are right under issue 81.

- The tests that now demand "findable, not saved" had demanded "saved" from three fifths of the members or fewer. `leaveFindable` fails if the record is called saved.
- The census's tests went with the census, and `rollcall` has tests for the same cases of bars, panels and old counts. Its own changes follow the format on disk, wait less, or add a case.
- `lab/check` and `lab/audit` have lost an excuse for denials, and three soak seeds must now pass. That is stricter.
- The former expected failures that became ordinary tests demand the opposite of their symptoms.
- The test of a name that Kubo published while its node was off asked for a command that Kubo lacks. Its replacement checks only Kubo's setting and the node's handling of a repeat, and not the whole story.

## Made strict again

| Test | What was weaker | Now |
|---|---|---|
| Nine that use `judgeHoldersAlone` | It also hid an unconfirmed answer where most members answer, as after a flood has ended | `judgeInFull` ends it there, or it is not used. Tests that need it for their last survivors keep it to their ends |
| `TestAReaderThatHasJustStartedDeniesNothingThatIsSavedBeyondAPartition` | It passed without the reader's roll call | 13 of 30 save with 6 liars, and it fails without the call |
| `TestADownloadWhoseAnnounceHasFailedIsFollowedAfterARestart` | It passed if the restarted tracker never resumed, since the first one followed the lease | It fails then |
| `TestARestartedOwnerConfirmsALibraryThoughHalfOfTheMembersHaveLeft` | It had been replaced by one with two fifths gone | It is back beside that, and allows one unsaved record for the owner's address |
| `TestAPageIsNotCalledWholeAsALargeNetworkPartsAcrossItsHolders` | It read only a minute after the cut | It also reads at once |
| `TestAHolderThatComesOnLongAfterTheOthersIsWaitedFor` | One right lookup was enough | A fifth must be right |

## Weaker, and left so

| Test or rule | What it no longer demands |
|---|---|
| The 34 tests that fail without `judgeHoldersAlone` | That a user gets the last survivors' record as settled. Issue 81 chose that. They still tell the newest version from an older one |
| `lost` in `lab/check` | A settled answer where at most 38% of the members are honest and in reach. The product's bar is a third and counts liars who answer, so the rule excuses more than the product needs |
| `slow-handover` and `slow-homecoming` | That at most a fifth and a third of the lookups time out. Both passed at 6c279caf, and now allow four fifths. They try several networks until one misses the bound, so a lasting cure must pass them all. The checks for wrong answers are unchanged |
| `first-seconds` | It plays the easiest case of its bug, with no holder beyond the cut and no wait. Nothing tests one holder beyond it, or how long the bug lasts |

## The proofs

Issue 81 ends a wrong answer only with two histories that look alike, in which an unconfirmed answer or "not saved yet" would break a promise too.

| Case | Verdict |
|---|---|
| A side of over a third settles the version before an update | **No proof.** The histories do look alike. But the product gives an unconfirmed record with 4 of 12, and could with 5 of 12. [Its page](../settled.md#a-small-side-settles-nothing) calls that a choice. It is an open bug, and takes no liar |
| A partition of the longest lifetime, and a shift whose roll has fallen | It holds, by the choice that no wait needs an operator. The roll falls up to 36 minutes sooner, since the wait allows for the slowest lapse |
| Over a fifth of liars on both sides | It holds from about three tenths. Below that it is the stated limit of the design, and the page had overstated it |
| A false word that members have left | It holds, since those peers are trusted |
| Members on disk images of a minute ago | It holds. They do not know that they have lost anything |
| Holders who were off for under 12 minutes | **No proof for "not found".** They know that they were off, and a key without records yields first |
| A sole holder that is over 10 s late | **No proof,** as [its page](../late-holders.md#the-second-attempt) says. The limits had lost their link to the bug. The 10 s and the minute were not measured again |
| [An old roll](../roll-call-witnesses.md#what-is-left), or one that has missed two falls | It holds by reasoning, since liars could otherwise stop all saving. No test plays both histories. The limits lacked the first case, and now have it |
| A newcomer without a link or voucher | It holds, as the earlier cases of newcomers do |
| Among 8 to 10 members, and a newcomer that has lost its first store | **No proofs.** The first has a known cure. The second could count as new, which would only delay saving |

The other changed rows of [the limits](../../docs/limits/lookups.md) only narrow earlier cases. Their table of bars agrees with `rollcall/bars.go` and `settle.go`.

## The changes after 24ddd88a

A second model that wrote none of them read every changed or removed line of the tests from 24ddd88a to 287fc50f. No assertion about an answer has become weaker.

| Change | Verdict |
|---|---|
| [The test of shards has 256 callers](shards-need-more-callers.md) | The old test was not wrong: it showed that 48 callers get under half as many answers as before. That load was only its set-up, though. Every assertion is the same, is made on more calls, and passes. The cost is in `docs/bugs.md`, but no test now fails if it grows until 256 callers are too few |
| `known_routers_test.go` is deleted | Its four expected failures are now ordinary tests, in `forwarded_test.go`, `other_port_test.go` and `subnet_test.go`. Each demands the opposite of its symptom, and more |
| The expected failure `two-silent-clients` is now `lying-knockers` | The old case is an ordinary test that watches for 40 minutes. The new one has lost the check that the member serves before the clients come, so it would also "show" its bug on a member that never served again after its restart. The ordinary test has the same set-up and would fail then |
| `dear_test.go` and `wire_test.go` | They follow a new parameter and new fields, with the same values. The example of a Probe sets none of the three new flags |
| The other files | They only gain tests, and two routes of a fake node |
