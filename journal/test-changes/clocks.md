# Tests that changed with clocks, marks and presence

## Expected failures that now pass
| Test | Now |
|---|---|
| `TestMembersWithTheRightTimeAreNotRefusedWhileTheyCountThoseWithStaleClocks` | The same history |
| `TestARecordThatFastClocksHaveSavedCanBeFoundOnceTheyAreRight` | Stricter: the owner stays off |
| `TestTheLastTwoMembersComeToConfirmTheirClocks` | `TestTheLastTwoMembersForgetWhatTheyHaveOutlived`: gone after three hours, and also still there after one |

## Expected failures that are impossible
Each new test has both histories in its comment.

| Was | Is | What it holds |
|---|---|---|
| `TestHalfOfANetworkDoesNotCallTheOtherHalfOffline` | `TestHalfOfANetworkLosesNothingByBeingCalledOffline` | The far side's records are returned, nobody unheard is online, and all are online 55 s after the healing |
| `TestAFewWhoAreCutOffFromTheRestAreNotCalledOffline` | `TestAFewWhoAreCutOffFromTheRestLoseNothingByBeingCalledOffline` | The same |
| `TestOwnersWhoStopWithMostOfTheirWitnessesAreOffline` | `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | Never online, and offline once the witnesses lapse |
| `TestAnOwnerWithNoHonestWitnessIsNotCalledGone` | `TestAnOwnerWithNoHonestWitnessIsGoneOnlyUntilItHasOne`, `TestAnOwnerWhoIsCalledOfflineIsStillReturned` | One honest witness ends it, and the record is returned meanwhile |
| `TestAFloorWithoutItsMarksHidesNoRecordThatWasNeverSeen` | `TestAFloorWithoutItsMarksHidesOnlyWhatMayBeARollback` | Other owners and later versions are shown |
| `TestAReaderThatHasLostItsDiskDoesNotGoBack` | `TestAReaderGoesBackOnlyIfItHasLostItsDisk` | No rollback over a power cut, and without the disk just what a newcomer gets |

## Changed
| Test | Change and reason |
|---|---|
| `TestFastClocksDoNotConfirmEachOther` | Its record lived for an hour, and had to be kept for two or four. It now lives until five minutes after the end, since erasing what has truly expired is right |
| `TestAPeerOfANetworkThatHasShrunkForGoodComesToRelyOnItsClock` | Now `...ForgetsWhatIsOver`. It looks at a record, and not at the verdict |
| `TestAPeerIsNoWitnessForItself`, `TestALargeMinorityWithAFastClockIsRefusedThoughManyDatagramsAreLost` | They read the status in place of the verdict |
| `TestBadRecordsAreRefused`, `TestWhatFailsVerificationIsNeitherHeldNorSignedFor`, `TestTheCursorDoesNotJumpOverOwnersWhoseRecordsAreDatedAhead`, the attacker's `plantAhead` | Their records are dated at the new limit, `max_lifetime` further ahead |
| The mutant `clocks-vouch-alone` | It leaves the lapsed members out of the head count |
| `TestAFloorStandsInForMarksThatAreLost` and its mock archive | The mock begins with a floor, as the real archive does |
| The archive's tests in `host/store` | An answer may be too low only if it says that marks were lost |
| `TestTheArchiveIsNotReliedOnOnceAnEarlierReleaseHasRun` | `TestTheArchiveIsNotReliedOnIfAReleaseWithoutOneRanLast`, on a folder that 29c9538 wrote |
| `TestMarksOfTheFirstReleaseAreKeptOrFoldedLikeAnyOthers`, `TestANodeThatHasSeenMoreThanItHasMemoryForStillFindsOlderRecords` | They write their marks in the form of protocol 2 |

## Removed
`TestTheFirstReleaseSeesEachEntryInItsOwnFormAndThisOneTheWhole` and `TestALogWithWholeEntriesIsPutInTheFirstReleasesFormAtOnce` were about going back to an earlier release.
`TestAFolderOfFormat1OpensWholeAndItsMarksBecomeRanks` keeps the half about reading.
