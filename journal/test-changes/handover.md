# Hand-over and sources

[Sources in place of doubt](../sources.md) and [repair in bulk](../bulk-repair.md) have the reasons. These changes are model-written, and nobody else has checked them yet.

The tests of doubt in `internal/dht/replication` looked at `Duty`, and at the creditor's accounts. They are now in `findable_test.go` and `strangers_test.go`, and make real lookups.
`expectFound` wants the record itself, where the old tests were content with doubt. `expectNoDenial` also allows a time-out. Both look up 8 records every 5 seconds, where the old count went over all.
A stalled wave now takes one copy from the holder before it refuses offers, as a real sweep gives each member one. Libraries are up to twice as large, or the hand-over would be over before the check.

## Expected failures that now pass

| Was | Is |
|---|---|
| `TestAnOutsiderCannotMakeAHolderWarnTheMembers`, `TestAnOutsidersStraysDoNotMakeAHolderWarnTheMembers`, `TestAnAbsenceIsNoReasonToWarnOfWhatHasComeSince`, `TestAnOutsiderCannotMakeAHolderWarnWhileAThirdOfItsNeighboursAreSilent` | The four cases of `TestAnOutsidersRecordsCauseNoTimeOuts` |
| `TestANewcomerIsUnsureWhileAFarHolderHasStraysForIt` | `TestARecordIsFoundWhileAFarHolderHandsItOver`. Offers that only list are no longer refused in its set-up, since a list is how a far home learns of the holder |
| `TestANewcomerWaitsForAHolderThatWasTooBusyToSayWhatItOwes`, `TestANewcomerWaitsAgainForAHolderThatHadLostItsPlace` | Two cases of `TestARecordIsFoundOnceItsHolderIsBack` |
| `TestANewcomerIsUnsureThroughAHandOverOfElevenMinutes` | `TestARecordIsFoundThroughAHandOverOfElevenMinutes` |
| `TestANewcomerDoesNotWaitForAHolderThatHasLeft` | `TestAHolderThatHasLeftCausesNoTimeOutsAmongSettledMembers` |
| `TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly` | `TestOneLiarsWordMisleadsAHomeOfNewcomersOnlyBriefly`, after 80 seconds and not 9 minutes |
| `TestHomesInAnotherZoneHearOfAHolderWithinAMinute` | `TestHomesInAnotherZoneGetAHoldersRecordsWithinAMinute`, which wants each record itself in its home |
| `TestAHolderIsWaitedForThoughThreeHaveLeftInTheMiddleOfAHandOver`, `TestAHolderIsWaitedForThoughSeveralLiarsHavePosedAsHolders` | `TestAHolderIsAskedThoughThreeHaveLeftInTheMiddleOfAHandOver`, `TestAHolderIsAskedThoughSeveralLiarsPoseAsHolders` |
| `TestMembersWhoHaveJustComeBackSettleNothingBeforeTheHolderIsListed`, `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt`, `TestAnOverloadInWhichSomeMembersSleptLeavesNobodyInDoubt` | The same histories and bounds. The second passes because the pair leaves before it has given most members a record. Leaving later would cause up to three minutes of time-outs |

## Expected failures whose history is one of two that look alike

| Test | What checks it now |
|---|---|
| `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` | The same history, and the lookup times out. The price is that a new community whose founder has minted beforehand times out on keys without records, until it has 8 members or for 10 minutes |
| `TestAHomeThatIsStillBeingHandedItsUpdatesByABusyHolderGivesNoOldVersion` | **Removed.** `TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord` is its twin, and has both histories. The outcome that is kept returns the old version, since the other lets one liar hide every saved key |

## Tests that passed, and have changed

| Test | Change |
|---|---|
| `TestAReaderGetsAnUpdateFromAHolderThatIsFarBeyondTheRings` | The updates were all handed over before it looked. The offers of the five that it reads are now lost |
| `TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds` | For the same reason it reads after 25 seconds, and not 60 |
| `TestOneLiarCannotHaveARecordCalledMissingWhileItsHomeCatchesUp` | It wanted a time-out, and now also takes the saved record |
| The tests that use `plant` | Each record has addresses of its own, so that packing cannot make them easier |
| `TestOnlyWhatAHomeLacksIsSentToIt` | It counts stretches as well as versions |
| `TestOneHolderHandsOverThousandsOfStraysWithinAMinuteAndHalfItsCap` | Renamed, since the share is three quarters. It asserts what it did |
| `TestOweNamesVersionsThatItNeverGivesAndPosesAsCatchingUp` | The attacker names itself as a source, since no message names versions |
| `TestLiarsWhoAreAllItsNeighboursCannotKeepAMemberFromServing` | The member needs its sources, where it was unsure |
| `TestAMemberIsUnsureUntilItHasWhatItsOneBusyNeighbourHad`, `TestAMemberIsStillUnsureAfterMinutesOfItsOneBusyNeighbour` | `TestAMemberNamesItsOneBusyNeighbourUntilItHasWhatThatHad`. **Weaker in one way:** among settled neighbours it sends readers to the holder, and does not cause a time-out if that is silent |
| `TestANewcomerWaitsAgainForAHolderThatWasOnlyAway` | The silent case of `TestARecordIsFoundOnceItsHolderIsBack`. **Weaker in the same way,** while the holder is away |
| `TestANewcomerIsUnsureWhileAHolderHasStraysForIt` | The smaller case of `TestARecordIsFoundWhileAFarHolderHandsItOver` |
| `TestAHolderThatOwesAFewCopiesCastsNoDoubtOnOtherKeys` | `TestNewcomersAnswerForOtherKeysWhileAHolderHandsOver`, with a whole library |
| `TestLiarsWhoPoseAsHoldersInTurnGetABoundedShareOfAMembersTime`, `TestALiarThatSendsFewRecordsUsesUpAMembersDoubt` | `TestLiarsWhoKeepGivingRecordsCauseTimeOutsOnlyForARation`, `TestALiarThatGivesRecordsMisleadsAHomeOfNewcomersOnlyOnce`. **Weaker in one way:** one liar can now use up the ration, and gets 21 minutes at first and not 13 |
| `TestOneLiarLeavesAMemberUnsureOnlyBriefly`, `TestOneLiarDoesNotLeaveANewcomerUnsureAmongSettledNeighbours`, `TestOneLiarLeavesAHomeThatHasRestartedUnsureOnlyBriefly` | `TestANewcomerAmongSettledNeighboursNeedsNoLiar`, `TestOneLiarsWordMisleadsAHomeThatHasRestartedOnlyBriefly`, `TestALiarsWordCostsAReaderNoMoreThanItsSilence` |
| The other tests of waves, partitions, late holders and moves in `creditor_test.go`, `herald_test.go`, `late_test.go`, `limits_test.go` and `apart_test.go` | The same histories in `findable_test.go` and `strangers_test.go`, with "asked", "named" or "deny nothing" for "waited for" |

## Removed with their mechanism

| Test | Why |
|---|---|
| `TestRepairGoesOnWithAReleaseThatKnowsNoNestedFingerprints`, `TestStraysAreHandedToMembersOfAReleaseThatKnowsNoOffer` | No earlier release speaks this protocol |
| `TestAHolderWarnsOfItsOwnRecordsOnlyIfTheHomeLacksASavedVersion` | A holder warns nobody. `TestAMemberThatProvidedWhileItsLineWasDownLeavesNobodyInDoubt` still checks what users see |
| `TestAHandOverIsWaitedForAsLongAsItsRecordsKeepComing`, `TestAHolderWhoseDebtHasEndedEarlyGetsTheRestOfItsTime` | They checked the accounts. A source is asked for as long as it has more, as the test of eleven minutes shows. It is needed only within the ration |
| `TestAHolderThatAnswersAgainIsAskedAtOnce` | A reader asks the holder itself, so nothing depends on when members do |

## With the filter of what a source owes

| Test | Change |
|---|---|
| `TestWhatIsSavedInTheLesserIPVersionIsNotDeniedIfItsBridgeIsBusyForAMoment` | It was expected to fail, and since 2c29c112 must pass. It is stricter: the lookup must bring an answer from the other side, where being unsure was enough |
| `TestNewcomersSendReadersToAHolderThatRestarts` | `courier.called` now fills in the reply. The test also checks that the filter passes the key |
