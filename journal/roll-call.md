# The roll call

This page has the roll call as it was first built, in commit 1e18f3db, which is called "the branch" below. The patches in `lab/rollcall` apply to that commit. Every figure here is simulated, and "census" is the rule of 46615e54.
It follows [sides.md](sides.md) and [denials.md](denials.md). These pages have what changed before it was released.

| Page | What it changes here |
|---|---|
| [glance.md](glance.md) | The waits are halved, and a large network's pages with records call the roll only on a hint |
| [roll-call-witnesses.md](roll-call-witnesses.md) | Who counts, and when the roll falls. It deals with the holes that are listed below |
| [settled.md](settled.md) | Light clients, spot checks, withdrawals and settled records |
| [roll-call-at-peak.md](roll-call-at-peak.md) | What failing and repeated calls may cost |
| [test-changes/roll-call.md](test-changes/roll-call.md) | The tests that failed on the branch |
| [bugs/lookups/x-both-sides.md](bugs/lookups/x-both-sides.md) | Why the rule holds only for two fixed sides |

**Clubs with shifts were decided against.** A shift of under three fifths no longer saves. A signed notice of a clean stop could take a member off the roll safely, but that is a new message with its own ways to lie, and a laptop that is shut sends none.

## The problem

A writer that says "saved" and a reader that says "not found" must have heard an honest member in common. The census did not ensure that. Its bars went by how many members
usually answer, clubs of up to 32 had none for writers, and a sample could stand in for it. After 12 to 32 minutes each side of a partition lapsed from the other's lists, and took itself for the network.
With a fifth of liars who answer on both sides, `quorums/denials.py` counted 881 false denials on seed 8101, of which 873 were in clubs of 12.

## The design

The **roll** is the number of members, *N*. A **roll call** pings them. Liars are taken to be at most a fifth, *L*, and there is no setting for that.

1. A writer collects its receipts and **then** calls the roll. It needs over (*N* + *L*) / 2 answers, and at least 8. Otherwise its record is findable and not saved. A library's lot makes one call.
2. A reader calls the roll beside its first requests. It needs *N* + *L* less the writer's bar, and **then** asks the silent holders again. Otherwise it neither says "not found" nor returns a page without a cursor.
   Writer and reader need 8 and 7 of 12, 25 and 24 of 40, and 121 and 120 of 200. Among under 7 members a reader needs nobody, since nothing can be saved.
3. Only pings that were sent after a call began count. Callers share rounds, of which one is under way at a time. A failure is reused for 3 s, and a pass never.
4. The roll is on disk. It rises with the list, and falls only when a call clears the writer's bar, or after the peer has run for `max_lifetime` with a list that is short of it.
5. A member that has lost records says so in its Pong, and counts as silent until it has caught up.

Up to 128 members are all called. A larger network is called through a secret panel of 64 seats, which grows to 256 and 1,024 while the outcome is in doubt. A panel must clear its bar by three standard deviations.

**A remembered roll alone would strand a laptop** that comes back after the network has shrunk, and a newcomer has none. So a Pong also says whether its member's list is *short* of its roll.
A call passes in a second way if enough members who are not short answer, by the caller's present list. They must also be over two fifths of the roll that it remembers, or of its link's count.
On the small side of a long partition all honest members are short, so this way is closed there.

The rule holds for **a fifth of liars** even if every member answers. By arithmetic it holds for about a third on an ordinary day, when 15% are dead or blocked.
Bars for a quarter would be 62.5%, or 67% with a full panel's margin, and only 68% answer beside a silent fifth. So they were not raised.

| Where | What |
|---|---|
| `internal/dht/rollcall` | `bars.go` has the bars, `roll.go` rule 4, `call.go` the sharing, and `round.go` the pings and the panel |
| `lookup/roll.go` | The reader's part, and `Finder.CallRoll` for writers |
| `publish/offer.go`, `consign/consignment.go`, `presence/divided.go` | The other callers. A check of who is online has a bar of its own, of 65% |
| Deleted | The package `census`, the share that usually answers, the hearsay about it and about growth, and every sample that excused a member from counting |
| `lab/rollcall` | `compare.py` makes the tables below, and two patches are the other designs. The attackers have a new behaviour, `silent` |

## The options, measured

These are `lab/rollcall/compare.py`, with churn, 1% loss, 5% blocked pairs and a fifth of liars. There are 8 lookups and a publish a second among all members, so hardly any calls share pings.
A fault lasts four minutes. Rows of 200 are one seed, and rows of 12 are four. "Low" is a writer's bar of 45% with a reader's of 75%.

Each cell has the percentages of **publishes saved / absent keys settled**. Among 12 the two designs have the same bars.

| Members off | Liars | 200: census | 200: **equal** | 200: low | 12: census | 12: roll call |
|---|---|---|---|---|---|---|
| None | Answer | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 |
| 10% | Answer | 100 / 100 | 100 / 100 | 100 / 100 | 100 / 100 | 99.9 / 100 |
| 30% | Answer | 100 / 100 | 100 / 100 | 99.3 / **0** | 90 / 100 | 90 / 95 |
| 50% | Answer | 99.6 / 0 | **0.4** / 0 | 91 / 0 | 0 / 96 | 0 / **24** |
| None | Silent | 100 / 100 | 100 / 100 | 99.3 / **0** | 100 / 100 | 100 / 99.8 |
| 10% | Silent | 100 / 87 | 96 / 96 | 98 / **0** | 96 / 99 | 96 / 96 |
| 30% | Silent | 97 / 0 | **0.7** / 0 | 90 / 0 | 0 / 98 | 0 / **23** |
| 50% | Silent | 0.7 / 0 | 0.7 / 0 | 0.7 / 0 | 4 / 27 | 4 / 0 |

Saved keys were found within 5 s as often as with the census, to within 0.3 points or better. That is over 99.5% except with silent liars and half off (72%), or 30% off among 12 (97%).

These are the median waits in ms for **a publish / an absent key / a saved key**, and all the bytes that a peer sends in a second.

| Case | Census | **Equal** | Low | Equal, and pages by a sample |
|---|---|---|---|---|
| 200, calm | 478 / 616 / 312, 1,239 B | 886 / 705 / 726, 2,702 B | 669 / 860 / 856, 3,427 B | 885 / 970 / 310, 1,565 B |
| 200, silent liars | 627 / 680 / 314, 1,955 B | 1,027 / 871 / 868, 4,198 B | 889 / 1,500 / 1,500, 3,783 B | 1,026 / 1,171 / 1,112, 3,261 B |
| 200, 10% off | 508 / 659 / 312, 1,503 B | 931 / 781 / 781, 3,649 B | 709 / 976 / 973, 3,817 B | |
| 200, 30% off | 635 / 695 / 318, 2,480 B | 1,109 / 923 / 918, 5,049 B | 920 / 1,538 / 1,500, 4,791 B | |
| 200, 50% off | 1,025 / 1,535 / 612, 5,255 B | none / 1,500 / 1,500, 8,433 B | 1,354 / 1,500 / 1,500, 6,555 B | |
| 12, calm | 470 / 347 / 344, 4,620 B | 645 / 700 / 700, 7,269 B | The same | 635 / 774 / 344, 5,295 B |
| 12, 30% off | 455 / 296 / 292, 5,377 B | 725 / 600 / 600, 8,728 B | The same | |
| 1,500, calm, for a minute | 481 / 606 / 307, 638 B | 937 / 763 / 774, 893 B | | |
| 1,500, silent liars | 710 / 761 / 311, 892 B | 1,695 / 1,529 / 1,608, 1,851 B | | |

Among 1,500 all publishes were saved, and all but 1 and 2 of about 95 absent keys settled. In each run a newcomer waited 8 s for its list, and beside silent liars one panel fell short.
With 35% cut off, the larger side is within the panel's margin of the bar. Only 13% of all publishes were then saved, where the census saved 76% and gave 10 false denials.

These are false denials, with no excuse. Liars answer on both sides.

| Partition | Census | **Equal** | Low |
|---|---|---|---|
| `quorums/denials.py`, seed 8101 | 881 | 0, in the first build | |
| On the fresh seeds 550123 to 550125 | | 0 | |
| 50 minutes, 30% of 60 cut off | 1,693 | 0 | 0, and no absent key settles on either side |
| 50 minutes, 40% of 60, without churn or blocked pairs | 2,769 | 0 | The same |
| 50 minutes, 30% of 12, two seeds | 973 | 0 | 0 |

**Equal bars are chosen.** With the low one a silent fifth ends every "not found" and every page without a cursor on a healed network. Its roll could then never fall either.
The price is that nothing is saved with half of the members off, or 30% beside silent liars.

**Every whole page takes a roll call,** and that doubles the wait and the bytes of an ordinary lookup of providers. A pointer or an address with a live record takes none.
`sampled-pages.patch` calls the roll for a page with records only if the lookup's own requests show a fall. Among 200 calm members that costs a quarter more bytes than the census, and it keeps the bug first-seconds for such pages.

## What failed

| What I tried | What happened |
|---|---|
| With the low bar, letting the roll fall at 60% | 1,505 false denials in 50 minutes. The large side lowered its roll while the small one still saved. The roll may fall only at the higher of the two bars |
| A roll call for every renewal | Renewals waited for it on a slow network, and records lapsed in `TestNoRenewedRecordLapsesWhileItsHoldersAnswerLate`. Sending its pings as background work made that 60 times worse. A renewal of a saved version now calls the roll only if the list is short |
| Asking the silent holders again as soon as the call has passed | It saves up to 170 ms, but repeats requests that are still on their way. Together with a pause of 300 ms between rounds, it halved the rate of a list of lookups. Both are gone |
| Giving up on every call after three waves of pings | Members who answer after 5 to 20 s signed, and were then missed. A writer now waits half as long again as its median signer took. A lot does not yet |
| Deleting the rule that 8 missing members may have saved | Full members answer a writer's call without taking its record. With 12 of 20 full and the 8 signers off, the key was denied. `seatsFilled` now doubts a replica set that mostly lacks room while 8 are unheard |
| A roll of names, in place of a number (not built) | With 30% of churn an hour, a peer that was off for two hours could not pass |
| Counting a newcomer only once it has passed a call (not built) | A network that doubles at once could admit nobody |

## Expected failures

| Bug | On the branch |
|---|---|
| joined-side, Q8 | Cured. Their tests are ordinary ones now, and otherwise unchanged |
| first-seconds, unseen-fall, spared-holders | Cured. Their tests saved on the smaller side, so more members are now cut off with the writer. Four of the five still show their bug with the census. `TestAPartitionOfOver64MembersThatBeginsDuringAnOutageCausesNoDenial` does not, and is weaker than it was |
| no-list | Cured, [for light clients too](settled.md#light-clients) |
| newcomers-club, newcomer-witness, late-holder, unknown-successor | Still shown, before the last merge. I did not trace why the first two pass a roll call |

Someone else must check the changed tests. They are in `firstseconds_test.go`, `lastcall_test.go`, `newsplit_test.go`, `listless_test.go`, `denials_test.go` and `lookup/verdict_test.go`.
The mutants `writer-skips-roll` and `reader-skips-roll` are caught.

## Tests that fail on the branch

All of `internal/dht` ran once, in 18 minutes on three cores, before the last few fixes. After the last merge I ran those that had failed, the new ones and 493 quick ones, and the packages below it. **56 of its tests fail.**
`lab/soak` ran once before that merge. The root package, `cmd`, the driver, the gateways, `lab/sim`, `interop`, the linter and the other mutants have not run. Expect more of the first two kinds below there.

| Test | Whose fault | Why |
|---|---|---|
| Soak seed 166b | Probably the code's | A storm of lookups at 4.4 times the calm rate, with no violation. I suspect that failing calls, of three waves each, are repeated after 3 s. The seed has also failed after unrelated changes |
| `TestAClubsRecordsSettleThoughEightMembersHaveLeftForGood` | The code's | `forget` does not lower the roll |
| `TestADoubtAboutMembersWhoNeverComeBackEndsWithTheLongestLifetime` | Probably the code's | The roll's wait begins only when the missing lapse, and counts only running time. So it ends later than `max_lifetime` after they left |
| `TestAShortUpdateOutlastsAnOfferThatItsOwnersBackupLacks` | The code's | Rule 5 goes by the repairer's `forgot`, which a copied folder sets too. Ten of 12 are on backups, so nobody counts |
| `TestAClubWhoseFoldersHaveAllMovedSettlesOnceItsLeaverIsForgotten` | The code's, but not the roll call's | A record is settled that should be unconfirmed. 46615e54 does the same with `LANTERNWAY_TEST_SEED=3`. It was not traced |
| `TestAGuestsPageIsNotCutShortByAChanceSampleOfTheDead` | The test's | Its set-up needs a page that a sample has cut short, and none is any more |
| `TestHoldersWhoCouldNotTakeARecordDoNotVouchThatThereIsNone`, in two cases | The test's | A key that really is withdrawn is not found, with 12 of 20 heard. The saved key was not denied when I stopped its last signer too |
| `TestAPeerThatReturnsToOnlySybilsFindsItsWayBackWithinAMinute` | The test's | It demands a false denial among eight Sybils, which is cured |
| `TestAShiftThatHasSavedWhileTheRestWereOffForMinutesLooksLikeLeaversAfterAPowerCut`, `TestTheEveningsMembersDenyNothingThatTheNextMorningsHaveSaved`, `TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole`, `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | The tests', by rule 4 | They expect "not found" or "offline" while most members are gone |
| `TestPublishesAreSavedWhileHalfOfAnHonestNetworkIsOff`, `TestARestartedOwnerConfirmsALibraryThoughHalfOfTheMembersHaveLeft`, `TestNoSideOfAPartitionDeniesWhatTheOtherHasSaved` | The tests', by rule 1 | They demand "saved" from at most 60% of the members |

The other 42 are the tests' fault by rule 1 too. Each stops at a `save` for which at most 60% of the roll are there. I logged the counts at each of those places. What the tests check after that has not run.

| Where they stop | Tests |
|---|---|
| `accidents_test.go` | `TestASmallPartitionHealsHoweverLongItWas` |
| `holder_lookalikes_test.go` | `TestAFifthOfLiarsBesideASmallerShiftLookLikeAFifthWhoStayedOn`, `TestAFifthWhoStayedOnLookLikeAFifthOfLiarsBesideALargerShift`, `TestAShiftOfSevenThatHasSavedWithOneNewcomerLooksLikeSevenWhoHaveLeft`, `TestEightWhoStayOffOneEveningLookLikeEightWhoHaveSavedInTheAfternoon`, `TestFourWhoHaveSavedWithFourLiarsWhoSayTheyWereOffLookLikeFourWhoHaveLeft`, `TestOneWhoHasSavedWithNewcomersWhileAllWereOffLooksLikeOneWhoHasLeft` |
| `hours_test.go` | `TestAMemberWhoNeverMetTheEveningsMembersEndsNoDoubt`, `TestMembersWhoWereSuspendedDenyNothingThatTheOthersHaveSaved`, `TestNewcomersShareTheDoubtOfTheMorningsMembersUntilTheEveningsAreBack`, `TestOneMemberThatIsAlwaysOnSettlesTheRecordsOfAClub`, `TestTheMorningsMembersDenyNothingThatTheEveningsHaveSaved` |
| `island_test.go` | `TestAFewLapsedLiarsDoNotKeepAPeerFromSigningForLong`, `TestMembersWithTheRightTimeSoonOutvoteFewerWithStaleClocksThoughMostAreOff` |
| `lastword_backups_test.go` | `TestARestartedSurvivorSavesOffersForOnceAmongEight` |
| `lastword_leases_test.go` | `TestAProgramOnAnOldDiskDoesNotUndoWhatTheUserHasSaidSince` |
| `light_test.go` | `TestALightClientBesideItsInviterOnTheSmallSideOfAPartitionDeniesNothing` |
| `mass_return_test.go` | `TestEachOfEightWhoAreMissingAfterAPowerCutIsCounted` |
| `outage_test.go` | `TestAListThatIsGivenAgainOutranksAWithdrawalWhoseHoldersAreNoLongerListed`, `TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedEarlier`, `TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedJustAfterAStart`, `TestAWithdrawalAfterAFastClockStandsInHalfOfANetwork`, `TestAWithdrawalAfterAFastClockStandsOnABackup`, `TestAWordThatWasNumberedTooLowIsSignedAgainOnceTheHoldersAreBack` |
| `shrinking_test.go` | `TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyLapse` |
| `sides_test.go` | `TestAThirdWhoHaveLeftLookLikeASideThatSavesUntilTheyLapse` |
| `smallside_test.go` | `TestAReaderThatHasJustStartedDeniesNothingThatIsSavedBeyondAPartition`, `TestTheSmallSideOfASmallCommunitySavesOnlyWhatItsOwnerHoldsToo` |
| `standing_test.go` | `TestMembersWhoComeBackDenyNoKeyThatWasSavedOnThoseWhoNowSleep`, `TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey` |
| `survivors_test.go` | `TestTheOneHolderOfAnUpdateIsHeardThoughItHasFallenBehind`, `TestTheOneHolderOfAnUpdateIsHeardThoughItIsFarAway` |
| `takeover_test.go` | `TestAKeyWhoseHoldersAreBeyondAPartitionIsNotCalledNotFound`, `TestAReaderGoesPastAHomeThatIsStillBeingHandedItsUpdates`, `TestNoOldVersionIsSettledWhileTheOnlyHolderOfTheUpdatesIsBusy`, `TestOneBusyMemberWhoPosesAsAHolderHidesNoRecord` |
| `testimony_test.go` | `TestAFifthOfLiarsCannotMakeALargeClubDenyWhatItsEveningHasSaved`, `TestALiarThatIsTheOnlyBootstrapPeerOnIsNotTakenAtItsWord`, `TestFourWhoHaveSavedWithFourLiarsAreWaitedFor`, `TestMembersWhoAreForgottenOrHaveForgottenStillCountAmongTheSigners`, `TestOneLiarCannotMakeTheMorningsMembersDenyWhatTheEveningsHaveSaved` |
| `watches_test.go` | `TestAWatchOutlivesAllOfItsHolders` |

## What is not built

[settled.md](settled.md) has what was built since for light clients, spot checks, settled records and withdrawals.

- **A cache's page** may be half a minute old, and still have no cursor.
- **A renewal of a saved version** counts as saved on a small side until its list is short, which takes 12 minutes or more.
- **Rule 5 ends when the repairer says** that the member has caught up. It does not ask for copies from a roll call's worth of members who kept their disks.
- **Reuse of a recent roll call** was not tried. At one lookup a minute for each device it would hardly ever apply.

These holes are from reasoning alone.

- The roll is a number. Enough newcomers on a small side lift it over the bar, since only their own first calls are held to the others' word.
- A member with an old, small roll that returns to the small side of a long partition passes by that roll. So does a side of members who missed a fall of the roll.
- After a long partition a call can pass before the reader lists the far holders again. The runs of 50 minutes went on for nearly three more, and showed no denial.
- Members of the other IP version are taken to answer as the rest do, and a bare "busy" counts even from a member that has lost its disk.
