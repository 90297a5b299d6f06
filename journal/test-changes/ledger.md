# Tests that changed with the ledger and protocol 3

## Expected failures that are now ordinary tests

| Test | Bug | |
|---|---|---|
| `TestARenewalThatIsDueWhileTheHoldersAreAwayDoesNotUndoAWithdrawal` | P1 | Unchanged |
| `TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird` | P1 | Unchanged |
| `TestAWithdrawalThatWasNumberedTooLowStandsThoughItsOwnerHasGone`, `…OnABackupIsSignedAgain`, `TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedJustAfterAStart` | P1 | The same histories. They and three passing tests beside them first checked that the later word had got the lower number, which no longer happens, since edits are dated by the peers' time. That check is gone, and four are renamed `TestAWithdrawalAfterAFastClock…`. The new `TestAWordThatWasNumberedTooLowIsSignedAgainOnceTheHoldersAreBack` forces the lower number |
| `TestABackupThatIsMadeDuringACallDoesNotUndoIt` | P1 | See "Impossible" |
| `TestAClientThatNeverReturnsAfterARestoreIsForgotten`, `TestAnOfferForOnceBesideALeaseEndsInTimeAfterARestore` | G4 | Moved from a fake node to whole peers, in `internal/dht/lastword_leases_test.go` |
| `TestARoundIsMadeUpForWheneverTheNodeWasOff` | G6 | The same times, on a ledger without a network |
| `TestAnOwnerNoticesARestoreThoughItUpdatesItsLatestListAgain`, `TestAnOwnerOffersAllItsUpdatesAgainAfterASecondRestore`, `TestAnOwnerOfUpdatesInVeryManyHomesNoticesThatOneHasLostItsUpdate` | P12 | Unchanged |
| `TestALibraryThatIsShortOfTimeKeepsToHalfOfTheCapAfterARestart` | P5 | Unchanged |
| `TestARestoreDoesNotRenewAnOfferForOnceThatAnEarlierReleaseMade` | P1 | Now `TestALaterPlainVersionIsRenewedOnlyIfItIsARenewalOfTheRowsOwnOffer` in `internal/dht/ledger`, since whole peers no longer sign plain records |

## Impossible

**A crash during a call for once, and a backup during one.** The owner has a renewed offer, and a call replaces it by one for once. Its version is on the owner's disk and has left for the holders.
In one history the power fails then, and the old tests wanted the earlier offer renewed. In the other a backup is made then, the call is acknowledged, and the backup is restored; the call must stand. The owner's disk and all
holders are the same in both. The acknowledged word wins. So the case "power cut once signed" of `TestOnlyAPublishThatIsSavedEndsARenewal` (now `TestAPublishThatFailsDoesNotEndARenewal`) expects the call to take effect.
`TestAnOfferStaysRenewedIfTheDiskFailsUnderTheCallThatWasToReplaceIt` is folded into `TestABackupThatIsMadeDuringACallDoesNotUndoIt`: the call needs no write after signing, so it succeeds.
For the same reason `TestNoCallIsAcknowledgedWhileTheDiskHasTheOfferThatItReplaced` now fills the disk before the second call, and checks that the first, which is acknowledged, outlasts a restart.

**An update whose holders all die, while its owner is blocked from the last signer of the version before** (P12). That signer and the reader receive the same datagrams whether or not there was an update.
`TestARecordIsFoundThoughItsOwnerIsBlockedFromItsLastSigner` plays both, expects the saved version that is within reach, and then the update within a minute of the owner getting through.

## Changed with a mechanism

| Test | Change |
|---|---|
| All of `internal/gateway/lease` | They drove a fake node through the guessing that is gone. What readers get is now tested on whole peers in `internal/dht/lastword_leases_test.go` and in the model. What the doors ask of the ledger is in `lease_test.go`, and old folders in `migrate_test.go`. Tests of the file itself (deleted, torn, failing) went with it, but for the migration's. Tests of going back to an earlier release and upgrading a second time went with that promise. A clock that is set back may now prolong a lease by up to one lifetime, where the old test wanted the exact end |
| `publish/intent_test.go`, `publish/custody_test.go`, the tests of `record.Term` | They tested functions that are gone. `record_test.go` has the new form |
| `TestAHurriedKeyIsConfirmedBeforeTheRestOfAnOldDisk` | Now `TestALibraryIsConfirmedInSecondsAndItsOneForgottenUpdateIsFound`: all 300 keys within 20 s, and the replaced one is never called saved |
| `TestHurriedKeysDoNotHoldBackARenewal` | Now `TestLeasesDoNotHoldBackARenewal`, with 600 leases in place of 600 hurried keys |
| `TestAnOfferThatCannotBeSavedIsConfirmedOnceItsHoldersAreHeard` | Removed with `Unconfirmed`, for which leases used to wait |
| `TestAnOfferFromAnEarlierLifeGivesWayToWhatWasSaidSince` | Removed with `Offer.Asked`. Now `TestALeaseThatWasUnpublishedInABackupGivesWayToALaterWithdrawal` |
| `TestHintsAreBoundedInNumberAndInTime` | Now `TestHoldersWhoAlwaysDifferCostABoundedUpload` |
| `TestAMemberWhoReturnsIsGivenTheLatestVersionAtOnce` | Two round trips and not one, since it is asked first. It has one publish where it had two: with 16 of 24 silent and no polls, a publish fails on five seeds of six at 29c9538 too |
| `TestAFailedCallDoesNotEndTheOfferForOnceThatWasSavedBeforeIt` | The owner moves in it, and the offer now follows the move. It must still end when it was saved to |
| `TestAnArchiveIsPublishedAcrossPowerCutsAndRenewedWithLittleRouting` | It no longer gives the list again after the second cut. A list that is given again after a start is now always signed anew; before, it was offered anew, and signed anew unless it was under ten minutes old |
| `TestALibraryThatHasTimeKeepsToHalfOfTheCapAfterARestart` | 600 keys and not 300, which are now done before it measures |
| `TestAnOwnerThatIsCatchingUpOffersOneRecordAtATime` | It gives 40 updates after the start, since a start alone offers nothing |
| `TestGoingBackToTheLastReleaseLosesNothing` | Removed, since going back is no longer promised. `TestUpgradingFromEachRelease` has all three formats, with leases, names, and kills during the first start |
| Tests that fill a record, or name its size | Longer or different addresses, for the larger and compressed record. `TestHoldersWithDifferentStripesSendAWholePageBetweenThem` has 60 bytes more room for 20 longer versions and a longer record |
| `audit/verdict` | A version is named by `seq` and `renewal`. A renewal of a replaced offer used to be a note; it now has the old `seq`, and is `stale` |
