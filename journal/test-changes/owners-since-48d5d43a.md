# Tests of owners that have changed since 48d5d43a

| Test | It demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `TestABackupThatIsRestoredBesideAMemberWhoMissedAnOldValueTakesNoPointerBack` (T12) | Expected to fail | The same story must not go back, and is watched for five hours more. The status must count the pointer | It is an ordinary test now. Its file is `copies_test.go` |
| `TestAProgramsWordOnABackupUndoesNoUpdateOfEightDays` (T13) | Expected to fail | The same condition must hold | Likewise |
| `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince` (T14) | Expected to fail | The same condition must hold, and a renewal must lose while holders keep the word | Likewise, with one more demand |
| `TestAClockThatIsPutRightAfterTheStartRevivesNoLease`, `TestAClockThatStartsBeforeALeaseWasAskedForDoesNotReviveIt` | Expected to fail | Readers must get nothing, at the same time | Likewise |
| `TestAClockThatIsSetBackBetweenTwoRunsProlongsNoLease` (`ledger`) | Expected to fail: a lease of an hour ends within 80 minutes | The same name in `dht`, and `TestALeaseKeepsWhatItHadLeftWhenEveryClockIsSetBackBetweenTwoRuns` | The cure is a note that the publisher keeps, so a row alone cannot show it. The second has the old figures with whole peers, and demands an end within 61 minutes |
| `TestANameThatIsLearnedAfterARestoreIsNotWithdrawn` | Expected to fail: the row stands or waits | It must wait, and call for no version | The setting now has a `Permit`, which decides nothing, as after a start |
| `TestTheRoundOfAKuboThatIsNotAttachedIsMadeUpForAfterItsLeasesHaveRunOut` | Expected to fail: the file is back at the start | `TestAFileOfAKuboThatIsNotAttachedComesBackOnlyIfItsNextRoundHasIt` | **It is not.** This became a limit: `TestAStartRevivesNoLeaseAndAsksKuboInstead` demands the opposite of the same calls |
| `TestEveryFieldOfARowIsKeptOnDisk` | Every field but `Memo` is stored | Every field but `Memo` and `Earlier` | The new field holds for one run, and a start sets it |
| `TestALeaseThatIsPutOffIsSignedAgainThoughItsRecordOutlastsIt`, `TestAStartRevivesNoLeaseAndAsksKuboInstead` | Used `Row.Sleep` | `Row.Shift`, by the same time | No demand has changed |
| The tests of `passedOver` in `publish` | Built `lookup.Peer` values | They build `replica` values from the same letters | No figure has changed |
| `TestTheLastAcknowledgedWordWinsInEveryHistory` (`ledger`) | While the owner is off, the user's word stands for 14 days, and by its comment for 7. The row was never told of a restore | Each history is played twice. Restores that the row is told of must keep the 14 days. Images of a disk must keep 7 | The old demand was not met: seed 3 of `LANTERNWAY_TEST_SEED` has T13, with a word of 8 days. It now holds for every copy. For images it is weaker than the old code of the test, and is the limit in docs/limits.md |
| `TestACrowdBesideAKeyDoesNotKeepItFromBeingSaved` | A record is saved in five drawn networks | The same in the first five in which the eighth honest member is closer than the pack | In the others, 56 or more reachable IDs refuse before the eighth signer, and "saved" would break the first promise. That happened on seeds 5 and 12 of `LANTERNWAY_TEST_SEED` |
