# Tests that changed when the roll call came to back every answer

[A second reader has checked these](checked-since-6c279caf.md).

## The checkers excuse no partition

Both are stricter than before. Each story is unchanged, and now counts as a violation.

| Test | Was | Is |
|---|---|---|
| `TestNotDenied` in `lab/check`: "saved beyond a partition with over a fifth of attackers", "saved by as many of a large network as may be off", "the larger side has lapsed" and "renewed beyond a partition" | Excused | They are cases of `TestDenied` |
| `TestRules/saved_beyond_a_cut` in `lab/audit/verdict` | Excused | `denied` |

## The old sample is gone

Fixtures without a roll used to fall back on the light client's sample. Those that test a partition now call a roll.

| Test | Change |
|---|---|
| `TestAnAnswerIsWholeOnlyIfItsHomeAndMostOfTheNetworkAreHeard` and `TestPollsThatWereNeverMadeDoNotShowThatTheNetworkIsThere` in `lookup` | The scene calls the roll among its listers. Stories and outcomes are the same |
| The case "E, for a reader without a list" in `lookup/verdict_test.go` | Deleted with the pings that it waited for. `TestNoKindOfReaderSaysThatThereIsNoMoreThanItsSideOfAPartitionHas` covers light clients |
| `TestAReadingAboutOwnersHasTheNewestVersionOfEach` in `query` | "A third are silent" is now "eleven are silent", with a roll. Eight of 24 and four liars can no longer save, and eleven are the fewest that can |
| `TestAnOutsidersRecordsCauseNoTimeOuts` in `replication` | Likewise, its last case has eleven of 24 silent in place of nine, and its readers have rolls |
| `TestCachesDoNotDenyAKeyOnTheSmallSideOfAPartition` | Its reader has a roll |
| `TestALightClientDeniesNothingThatIsSavedBeyondAPartition` | It was expected to fail, and is an ordinary test |

## Last survivors no longer settle

These tests check when a reader may do without silent holders, in worlds where at most a third of the members are left. They now call `judgeHoldersAlone`, which has the test see a lookup as settled if it has ended with `query.ErrOutnumbered`.
The product gives that error only where it would have settled before. So each test demands the same record at the same moment, and still fails if an older version would have been settled. Nothing else in them has changed.

| File | Tests or fixtures |
|---|---|
| `accidents_test.go` | `TestTheLastPeerToServeGoesOnServing` |
| `change_test.go` | `TestTheFewWhoTakeUpARaiseAtShortNoticeStillFindRecords` |
| `closest_test.go` | `loneSurvivor` |
| `desert_test.go` | `newDesert` |
| `forged_test.go` | `newSiege` |
| `goodput_test.go` | `TestASurvivorThatIsAskedForTooMuchStillAnswersWhatItsCapAllows` |
| `island_test.go` | `TestMembersWithTheRightTimeSoonOutvoteFewerWithStaleClocksThoughMostAreOff` |
| `jam_test.go` | `TestSurvivorsUnderTheLeastCapRenewAndFindTheirRecords` |
| `limits_test.go` | `TestAnExodusThatLeavesFourHoldersLooksLikeFourReplayersAmongSlowMembers` |
| `newcomer_test.go` | `morning`, `TestANewLinkDoesNotStopMembersWhoHaveSeenTheNetworkShrink` |
| `outage_test.go` | `TestAnOwnerThatStartsWhileTheHoldersAreAwayRenewsItsOffer` |
| `overload_test.go` | `withReplayers` |
| `ration_test.go` | `TestALastHolderThatIsBlockedFromTheReaderIsReachedInEveryLookup` |
| `readertime_test.go` | `TestReadersWhoseClocksAreHoursFastDenyNoRecord` |
| `shrinking_test.go` | `TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyAreForgotten`, `TestTheLastMemberTimesOutUntilSomePeerShowsThatItsLinkWorks`, `TestTheLastMemberThatAClientStillReachesGoesOnServing` |
| `standing_test.go` | `TestARestartDoesNotMakeAMemberWithAnEmptyDiskDenySavedKeys` |
| `subnet_test.go` | `TestMembersWhoAreOffDoNotHideTheSurvivorOfTheirSubnet` |
| `survivors_test.go` | `TestTheLastSignerStaysKnownThoughSybilsVoteItAnotherAddress` |

`TestAWithdrawalBeyondAPartitionLooksLikeARecordThatHasOutlivedMostHolders` demanded the settled record at 4 of 12. It now demands the same record as unconfirmed, in both histories.

## Withdrawals take a roll call

`sayOutnumbered` is deleted, and its four uses call `leaveFindable`. So does `outlivesALowWithdrawal`. Each withdrew while most members were off, and must now be told "not saved". What they check afterwards is the same.

## The lab

| Rule | Change |
|---|---|
| `lost` in `lab/check` | An unconfirmed record is no miss where the honest members within the reader's reach are at most 38% of the most that were listed together. The record must still be shown. Two new cases of `TestAnUnconfirmedRecordIsLostUnlessMostOfItsHomeWasAway` have two thirds and a half gone |
| A collapse in `lab/storm` | A lookup with unconfirmed records and the reason `network_split` does not count as failed. It was a success when the rule was made. Without this, seeds 12402, 10357, 1090130, 10063, 10044, 50695 and 51156 were stopped as storms. Its packets still count, and it is no success in any figure |
| The script `partitions/withdrawal_is_marked` | It cuts off 8 of 22 in place of 9, since 13 can no longer save the withdrawal. What it checks is the same |
