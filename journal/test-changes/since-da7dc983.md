# Tests that were changed since da7dc983

## The verdicts of a model that tested the fixes to the core

These are all the changes from da7dc983 to d9b9af7d, and that of 749149e8. The verdicts come from reading. The second and third tests were also run, and pass.

**4a6c7f20 is in no branch of the repository, so it was not read.** It may have been rebased.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 749149e8 | `TestKilledNodeKeepsAllThatItConfirmed` | A call that ends with `ErrFewHolders` is passed over, where it failed the test | **As strict on what a kill may lose, and weaker on saving.** As many saved calls are needed and checked. But it no longer demands that every publish among 9 healthy members is saved, and any number may fail, so if all did it would hang until Go's time-out. **The old test was not wrong:** it failed on a real fault, which docs/bugs.md still lists without a test. Also, such a call does confirm something: the record is findable, is on the owner's disk (B2), and will be saved later. Its key should be checked after the kill too, and the number of such calls bounded |
| a41181b5 | `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | A fixed time in place of a loop, a check that none is listed, and two more ages | **Stricter than at da7dc983,** which allowed `Lifetime` and 257 s, against 240 s now. The two new ages get only `Lifetime`. At the old age it is 103 s looser than at da6697dd. That bound was wrong, since a first announcement is dated up to an epoch ahead |
| 13dc1d99 | `TestAFullHolderStillSaysThatItLackedRoomAfterARestart`, new in 9639532c | Four restarts in 80 minutes, in place of one after 70 | **Stricter on restarts, and 10 minutes looser on time.** The old one was not wrong. The code's bound is 65 minutes, so four times 17 would keep both |
| c0160844 | `TestARelayAtTheHomesAddressIsNotPublishedInAVPN` | An expected failure became an assertion with four cases | Stricter |
| c0160844 | `TestARoundWhileTheVPNIsDownIsFitForItAndAnyOtherIsKnownNotToBe`, `TestNoLeaks` | One more case each | Stricter |
| 974238d6 | `readPastReplayers` | The number of replayers became a parameter | As strict. The old callers still have 8 |
| 470f074f | `TestAPrivateMarkIsNotLostToTheFormOfItsList`, new in 144913f2 | Five more cases | Stricter. |
| 72e61f34, f87aca9d | settings.txtar, light.txtar | Steps were added | Stricter. The new step of light.txtar is last, so its signal changes no earlier step |
| d80ef42c | `TestClocksMinutesApartWorkTogether` | The short record lasts 1 minute, and no longer 5 | As strict. Its owner is 4 minutes slow, so it ends at the same true time, and no assertion changed. The old figure rested on the bug that the commit fixes |
| d80ef42c | `leasetest.Ledger` | Gains `Ahead` | As strict. Its zero value does what it did |
| 698d9569 | The ledger's model | The user's word is judged for 14 days again, and not 7 | Stricter |
| 698d9569 | `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince` | It is back, as an expected failure | Stricter than its absence. It shows T14, and guards nothing |
| 71b43c7a | alone.txtar | It expects the hint's new words | As strict. f87aca9d had reworded the hint on purpose |
| ceccbbf5 | `TestAClockThatIsSetBackProlongsNoLease` | Renamed to `TestAClockThatIsSetBackBetweenTwoRunsProlongsNoLease` | As strict. It is the same expected failure |
| eadeac66 | Tests of `Attach`, and the tracker's `fakeNode` | They follow a new parameter and a new method | As strict. No assertion changed |

Every other change in the range only adds tests or imports.

After that verdict, `TestKilledNodeKeepsAllThatItConfirmed` allows at most three such calls in a life, and checks their keys after the kill.
