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

## The verdicts of a model that tested the fixes to gateways, at 10703912

| Commit | Test | As strict? | Judgement |
|---|---|---|---|
| 10703912 | `TestSeedsThatOnceFailed/soak-11523` | **No** | **The old test was not wrong,** and the storm is a real bug. But this commit did not cause it. See below |
| 10703912 | `TestSeedsThatOnceFailed/soak-74` | Stricter | Denials fail it again. It passes |
| 10703912 | `TestARenewedRecordIsNotDeniedBetweenTheRenewalsOfASlowOwner` | Stricter | The expected failure is now an ordinary check, with the same story |
| d80ef42c | `TestClocksMinutesApartWorkTogether` | Yes | The lifetime went from 5 minutes to 1. The old one relied on the bug, which took 4 minutes off it. The record ends at the same true time, and the assertions are the same. It also fails now if the slow owner's lifetime is shortened again |
| d80ef42c | `leasetest.Ledger` | Yes | `Ahead` is zero for all earlier tests |
| a41181b5 | `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | Yes, for the version before it | The old story may take `Lifetime` and 240 s, where the loop allowed `Lifetime` and 185 s before the checks began. So that one case has **55 s more**. The bound now follows from the dating of a first announcement, so the old one held only by its dice. Two new cases have the tighter bound of `Lifetime`, and all three newly check that nobody is listed. "Yes" is for the whole, not for that case |
| 71b43c7a | `alone.txtar` | Yes | It expects the reworded hint, just as literally |
| c0160844 | `TestARelayAtTheHomesAddressIsNotPublishedInAVPN` | Stricter | The expected failure became four ordinary cases. The old body also named a LAN address beside the circuit. Only the new case in `TestNoLeaks` can cover that mix |
| c0160844 | `TestARoundWhileTheVPNIsDownIsFitForItAndAnyOtherIsKnownNotToBe` | Stricter | It has one more address |
| eadeac66 | Three calls of `Attach` in `torrent`, and `fakeNode` in `tracker` | Yes | Only an argument and a method are new. Earlier tests have no names, so their forged announces are judged as before |
| 520cb89d | `TestTheVaultStaysShortThoughItHasABadSector`, and `node.read` in the world | Yes | The first has a new comment. The second is the same without scratches |
| c0160844, a39d9b06 | `TestNoLeaks` | Stricter | It has two more cases |
| 364a5d03, a8ea346c, 8e856f6c, 582e01e3, e2953471, cd1fc3d8 | None | | They only add tests, if any |

### The storm in soak-11523

These are simulated runs of the unchanged file with `lanternway-lab sim`.

| | f3f10d08, before | 10703912 |
|---|---|---|
| Verdict | Passes | A storm at 560 s of 573, at 3.02 times the calm rate |
| Lookups that time out | 163 | 151 |
| Keys without records that are answered | 14.1% | 14.5% |
| With `--set duration=12m` | **A storm at the same 560 s,** at 3.06 times, with 262 of 376 calls failing | Not run |

The storm is of lookups, and renewals are under 2% of its packets. So the bug was there before, and the old pass was luck. To mark it as an open bug is honest, and undoing the fix would cure nothing.
But by step 5 it is a fault test that fails and has had no attempt at a cure. The new form is also looser than it has to be:

1. **Any storm passes.** The symptom is `r.Storm != nil`, though `knownbug.Shows` asks for the symptom itself. A storm ends the run, so a flood of renewals in the first minute would pass, and hide all later violations.
   It should require that `Whose` is the honest peers, that `Purpose` is "lookup", and that `At` is over about 500.
2. **It passes by 0.8% of the bound.** Any change of timing may fail CI with "no longer shows". A longer copy of the scenario would probably be steadier.
3. With `-large`, the storm is not excused, so `make soak` should now fail on this seed. That was read and not run.

With `--set storm=0` the whole run at 10703912 has no violations, so the 13 s that the storm cuts off hide nothing today.

The check now demands that storm: one of honest peers' lookups, after 500 s.

## The verdicts of a model that tested the last fixes to gateways

From reading, the changes to existing tests in a62c0d37, 998bd712, 720bedf2, a7f177fd and 94ddbb43 are all at least as strict.

## A fix that was undone

`TestAClockThatIsPutRightAfterTheStartRevivesNoLease` is now an expected failure, since its fix unpublished running programs. Nobody else has read that change. [The last check](../check-at-357243c5.md) has the verdicts on the five commits before it.
