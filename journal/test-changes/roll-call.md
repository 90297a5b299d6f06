# Tests of `internal/dht` that the roll call changed

[The roll call](../roll-call.md) calls nothing saved, and denies nothing, with at most three fifths of the roll there. These tests assumed otherwise. A model changed them, and [a second reader has checked them](checked-since-6c279caf.md). None was deleted.

`outnumbered_test.go` has the helpers. `leaveFindable` demands `ErrFewHolders`, so it fails if the record is called saved. `letRollsFall` sets each node's roll to its list, which is where `max_lifetime` without the others leaves it.

## The rolls have fallen, and every assertion is as it was

These test the holders' doubts. With the roll intact nothing would be saved and the reader's call would fail, so they would pass without any doubt.

| File | Tests |
|---|---|
| `hours_test.go` | `TestTheMorningsMembersDenyNothingThatTheEveningsHaveSaved`, `TestTheEveningsMembersDenyNothingThatTheNextMorningsHaveSaved`, `TestMembersWhoWereSuspendedDenyNothingThatTheOthersHaveSaved`, `TestNewcomersShareTheDoubtOfTheMorningsMembersUntilTheEveningsAreBack`, `TestAMemberWhoNeverMetTheEveningsMembersEndsNoDoubt`, `TestOneMemberThatIsAlwaysOnSettlesTheRecordsOfAClub` |
| `testimony_test.go`, `forget_test.go` | The three that use `eveningHasSaved`, `TestAFifthOfLiarsCannotMakeALargeClubDenyWhatItsEveningHasSaved`, `TestFourWhoHaveSavedWithFourLiarsAreWaitedFor` |
| `holder_lookalikes_test.go` | `TestEightWhoStayOffOneEveningLookLikeEightWhoHaveSavedInTheAfternoon` |
| `takeover_test.go` | The three that use `returnersRead` |

`TestAShiftFindsItsRecordsAndNeitherSavesNorDeniesUntilMoreAreOn` is new, and plays the shifts with the roll intact.

## The record is findable, and the later assertions are as they were

| File | Tests | Who is there |
|---|---|---|
| `accidents_test.go` | `TestASmallPartitionHealsHoweverLongItWas` | 10 of 20 |
| `island_test.go` | `TestAFewLapsedLiarsDoNotKeepAPeerFromSigningForLong`, `TestMembersWithTheRightTimeSoonOutvoteFewerWithStaleClocksThoughMostAreOff` | At most 12 of 40 with the right time |
| `lastword_leases_test.go` | `TestAProgramOnAnOldDiskDoesNotUndoWhatTheUserHasSaidSince`, when apart | 10 of 20 |
| `mass_return_test.go` | `TestEachOfEightWhoAreMissingAfterAPowerCutIsCounted` | 8 of 20. The readers' 12 pass their call, so the doubt is still tested |
| `outage_test.go` | The four that use `backOnTheOtherSide`, `TestAWordThatWasNumberedTooLowIsSignedAgainOnceTheHoldersAreBack`, `TestAListThatIsGivenAgainOutranksAWithdrawalWhoseHoldersAreNoLongerListed` | Half |
| `standing_test.go` | The two that use `shifts`. One is now named `TestMembersWhoComeBackDenyNoKeyThatIsOnlyWithThoseWhoNowSleep` | 9 of 20 |
| `takeover_test.go` | `TestAKeyWhoseHoldersAreBeyondAPartitionIsNotCalledNotFound` | 50 of 90 |
| `watches_test.go` | `TestAWatchOutlivesAllOfItsHolders` | 12 of 24 |

## The story has enough members

| Test | Change |
|---|---|
| `TestALightClientBesideItsInviterOnTheSmallSideOfAPartitionDeniesNothing` | The saving side has 13 in place of 12 |
| The two that use `oneHolderLeft` | 11 of 18 take the update in place of 9 of 16. The same seven miss it |
| `TestARestartedOwnerConfirmsALibraryThoughTwoFifthsOfTheMembersHaveLeft`, which was `...HalfOfTheMembersHaveLeft` | 34 of 56 stay in place of 28. With 28 only the owner's address record was not saved |
| `TestAReaderThatHasJustStartedDeniesNothingThatIsSavedBeyondAPartition` | 9 of 30 cannot save. So 19 do, and the readers are among the other 11 |

## The outcome has changed

| Was | Is | What it asserts now |
|---|---|---|
| `TestOneWhoHasSavedWithNewcomersWhileAllWereOffLooksLikeOneWhoHasLeft` | `TestOneMemberAndTwelveNewcomersSaveNothingWhileAllOthersAreOff` | The denied record was never called saved |
| `TestFourWhoHaveSavedWithFourLiarsWhoSayTheyWereOffLookLikeFourWhoHaveLeft` | `TestFourAndFourLiarsWhoSayTheyWereOffSaveNothing` | The same |
| `TestAFifthOfLiarsBesideASmallerShiftLookLikeAFifthWhoStayedOn` | `TestASmallShiftSavesNothingThatAFifthOfLiarsCouldThenDeny` | The same |
| `TestAShiftOfSevenThatHasSavedWithOneNewcomerLooksLikeSevenWhoHaveLeft` | `TestAShiftOfSevenSavesWithOneNewcomerOnlyOnceItsRollHasFallen` | The same with the roll intact, and the old limit once it has fallen |
| `TestAShiftThatHasSavedWhileTheRestWereOffForMinutesLooksLikeLeaversAfterAPowerCut` | `TestAShiftSavesNothingWhileTheRestAreOffForMinutesAndTheyDenyNothing` | The record is neither saved nor denied |
| `TestAFifthWhoStayedOnLookLikeAFifthOfLiarsBesideALargerShift` | `TestAFifthOfLiarsCannotHaveALargerShiftsFindableRecordDenied` | It is not saved, and still not denied |
| `TestAThirdWhoHaveLeftLookLikeASideThatSavesUntilTheyLapse` | `TestAThirdWhoAreMissingSaveNothingAndKeepNobodyWaiting` | The small side neither saves nor denies, before or after the lapse, and the large one does both at once |
| `TestTheSmallSideOfASmallCommunitySavesOnlyWhatItsOwnerHoldsToo` | `TestTheSmallSideOfASmallCommunityNeitherSavesNorDenies` | Nobody saves among 8 of 30, and they deny nothing that the rest save |
| `TestNoSideOfAPartitionDeniesWhatTheOtherHasSaved` | The same | Exactly the sides of over three fifths save. The check of denials is unchanged |
| `TestPublishesAreSavedWhileHalfOfAnHonestNetworkIsOff` | `TestPublishesAreSavedWhileOverThreeFifthsOfANetworkAreOnAndFindableWithHalf` | All are saved with 49 of 80, and all are shown and none saved with 40 |
| `TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyLapse` | `...BeforeAndAfterTheyAreForgotten` | Nothing is saved until the founder forgets them, and all is afterwards |
| `TestARestartedSurvivorSavesOffersForOnceAmongEight` | `TestARestartedSurvivorLeavesOffersForOnceWithAllOfEight` | Each offer is findable, and all eight hold it |
| `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | `...AreUnknownWhileThoseAreOnTheRoll` | They are still unknown after the lapse, and offline once the roll has fallen |
| `TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole` | The same | The page is not whole after the lapse, and is once the roll has fallen |
| `TestAPeerThatReturnsToOnlySybilsFindsItsWayBackWithinAMinute` | The same | It times out among the eight, where it had to deny a saved key |
| `TestAGuestsPageIsNotCutShortByAChanceSampleOfTheDead` | `TestNoPageIsCutShortByAChanceSampleOfTheDead` | Neither a guest's page nor a member's own is cut short |
| `TestHoldersWhoCouldNotTakeARecordDoNotVouchThatThereIsNone` | The same | It demanded a time-out for a withdrawn key, as a stand-in for a saved one. "Not found" is right for that key. It now also stops the saved key's last signer, and demands that the key is never denied |

Four of the failing tests are unchanged, since the code was at fault: `TestAClubsRecordsSettleThoughEightMembersHaveLeftForGood`, `TestADoubtAboutMembersWhoNeverComeBackEndsWithTheLongestLifetime`,
`TestAShortUpdateOutlastsAnOfferThatItsOwnersBackupLacks` and `TestAClubWhoseFoldersHaveAllMovedSettlesOnceItsLeaverIsForgotten`. Two tests of `rollcall` follow the new format of the roll on disk, and one of them waits 20 minutes less.

## A bound that is now an expected failure

`TestAHolderThatComesOnLongAfterTheOthersIsWaitedFor` still allows no wrong answer. Its bound on time-outs is unchanged, and is [recorded as missed](../bugs/holders/x-slow-handover.md). Without the roll call it is missed on three seeds of six.
