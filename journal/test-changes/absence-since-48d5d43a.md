# Tests that the rule for absences has changed

Nobody else has checked these yet. "Shown" means that a lookup is given the saved record within 3.5 s, settled or not. "After the lapse" is 33 minutes after the return, with the liar still listed.

## `internal/dht/replication`

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestOneLiarsWordMisleadsAHomeOfNewcomersOnlyBriefly`, now `…KeepsAHomeOfNewcomersInDoubtOnlyUntilItCouldHaveLapsed` | "Not found" after 80 s | Shown after 80 s. Settled and "not found" after the lapse | The members see what they see in U3 |
| `TestOneLiarsWordMisleadsAHomeThatHasRestartedOnlyBriefly`, now `…KeepsAHomeThatHasRestartedInDoubtOnlyUntilItCouldHaveLapsed` | "Not found" after 20 s | The same, from 20 s | Its members restart without the time at which they stopped, as on a copy. The new `TestOneLiarsWordLeavesNoDoubtInAHomeThatWasOffOnlyBriefly` keeps the old demand for members on their own disks |
| `TestALiarThatGivesRecordsMisleadsAHomeOfNewcomersOnlyOnce` | "Not found" in minutes 23 to 30 | Shown in every minute, and "not found" in minutes 34 to 41 | As above |
| `TestNewcomersDoNotWaitForAHolderThatHasLeftOnceAnotherHasBroughtItsRecords`, now `TestNewcomersShowTheRecordsOfAHolderThatHasLeft…` | "Not found" 70 s after | Shown then, and "not found" after the lapse | The members know only 8 of the records that the holder owed |
| `TestALiarThatFeedsAHomeAndIgnoresReadersHidesItsRecordsOnlyForAWhile`, now `…KeepsItInDoubtOnlyForAWhile` | Settled after 3 minutes | Shown then, and settled after the lapse | `TestAHomeOnOldDisksGivesNoOldVersionHoweverLongTheHolderIsUnheard` looks the same |
| `TestALiarPutsOnlyItsOwnRecordsInDoubt`, now `TestALiarKeepsOnlyItsOwnRecordsInDoubtForGood` | Settled after a minute, while the liar's own key is in doubt | Shown then. Both old demands after the lapse | U3's key with two owners looks the same |
| `TestALiarsWordHidesNothingOnceAMemberWhoStayedHasGivenTheOneUpdate` | Settled after 30 s | Shown then, and settled after the lapse | liar-ends-doubt looks the same |
| `TestARestartRevivesNoDebtThatAnotherHolderHasPaid`, now `…NoDoubtThatAnotherHolderHasEnded` | Settled and "not found" 30 s after a restart in minute 6 | Shown in minute 6. The restart follows the lapse, with the old demands | liar-ends-doubt looks the same |
| `TestAHomeOnOldDisksDoesNotServeWhileTheHolderIsPaused` | Another owner's key settles during the pause | It is shown and signed for then, and settles after the lapse. Its record is 10 minutes younger, to live that long | The holder may have that owner's update too |
| `TestANewcomerVouchesOnlyForTheKeysThatTheLastSurvivorHeld` | The newcomer vouches after 3 minutes for what it has copied | It serves that key then, and vouches after the lapse. It is unsure of the other key at both times | One member's word stands against 34 silent ones |
| `TestLiarsWhoAreAllItsNeighboursCannotKeepAMemberFromServing` | It signs in time, as a sure replica that needs the liars | It signs in the same time and needs them, sure or not | An answer cannot name 19, so it has to say that it is unsure |
| `TestAMemberThatLagsNamesTheHolderBefore…`, `TestOfManySourcesAMemberFirstNames…`, `TestAMemberThatTheHolderPassesOverLags…` | The order of names, by fields that are gone | Removed | An answer that leaves out an awaited holder now says so. `TestAnAnswerKeepsTheDoubtOfASourceThatItHasNoRoomToName` and the table of `TestWhatATallyLeavesInDoubt` test that, and the tests of whole homes are unchanged |
| `TestAnOutsidersRecordsCauseNoTimeOuts` | That its set-up had brought one member 200 records in 6 ticks, which failed on 3 of 10 other seeds before any change | It goes on for up to 12 ticks until they have come | It makes the same lookups, and more |
| `TestNothingIsDeniedOnceAHolderThatHadLapsedIsBack` | Expected to fail, with lookups from the very moment of the return | No denial from 50 ms after it | Before its first datagrams arrive, the holder looks like one that never returns |
| `TestOneOwnerInACrowdedHomeBuysLittleCopying` | Some copying and not much, by whichever of six holders the key fell to. On some seeds that was none | The same, and it falls to at least two | That only adds copying |
| `TestAnOrdinaryRepairMakesNoSource` | No source for a minute, by when one copy has spread to 12 members. Random sessions missed that minute on 16 of 150 seeds, before and after this rule | No source for a minute and until it has spread, which it must in 5 minutes | The claim is checked for longer. Five minutes is the limit of `TestOneCopySpreadsToAllWhoShouldHoldIt…`, which is the test of spreading |
| The two of U3, and that of liar-ends-doubt | Expected to fail | No wrong answer | |

## `internal/dht` and `storage`

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord` | 20 settled records after 90 s | 20 shown then, and 20 settled 32 minutes later | The new `TestNoOldVersionIsSettledWhileTheOnlyHolderOfTheUpdatesIsBusy` is the history that looks the same |
| `TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds` | The update, settled | The update, settled or not | Eight members who served in the evening are still off. Only asking the busy holder again brings the update |
| `TestAMemberWithAnEmptyDiskDeniesNoSavedKeyWhenTheOthersLapse` | Settled once one holder is back | Shown then, and settled once all are | All were off for five hours, and the rest may have met meanwhile |
| `TestAShortUpdateOutlastsAnOfferThatItsOwnersBackupLacks` | "Not found" 23 minutes after ten of twelve members were restored | No record then, and "not found" 15 minutes later | One member is unheard and listed, as in U3 |
| `TestAPeerThatComesBackCatchesUpBeforeItSpeaks` | No receipt, replica's answer or record before it has the update | No receipt, and no answer that is not marked as `filling` | Such an answer counts for nothing. `TestARecordIsNotCalledMissingWhileItsLastHolderCatchesUp` is unchanged, and shows that it settles no lookup |
| `TestAPeerSaysAndSignsNoMoreThanItsDutyAllows` | A member that is behind lists nothing of a key with one record | The same of a key with two | A new test has the key with one |
| `TestANewcomerDeniesNoSavedKeyAsAMovedFounderFindsItsCommunity` | Expected to fail | No denial | |
