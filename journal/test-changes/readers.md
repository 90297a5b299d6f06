# Lookups and membership

[What a reader can and cannot tell apart](../look-alike-histories.md) and [the floods](../floods-and-earlier-peers.md) have the reasons.

## Expected failures that now pass

Their histories are unchanged, and each asserts the right outcome where it used to show the wrong one.

| Test | Now asserts |
|---|---|
| `TestASlowSurvivorInAnotherZoneIsHeardThoughOthersHaveShownAVersion` | The lookup settles with the survivor, within 4 s |
| `TestTheLastMemberGoesOnServingWhenANewClientComes` | It serves in every second. `TestAMemberThatOnlyAClientHasReachedCatchesUpOnceANewMemberAnswers` guards the other side |
| `TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils` | A time-out, and that the same link works through its maker |
| `TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest` | Time-outs for ten minutes, and then the right version |
| `TestAThousandHostsCannotKeepAReaderWaiting` | All ten lookups are right, and none is still waiting |
| `TestIDsAnnouncedAtAVictimsAddressBringItNoTraffic` | At most 200 B/s. `TestIDsAnnouncedAtANewcomersAddressDoNotCutItOff` guards the other side |
| `TestNoKeyGoesUnfoundForAMinuteAtANodeThatIsAskedForFarTooMuch` | Every key is found |
| `TestLiarsDoNotWinAnElectionHoweverManyAnswersAreLost` | Every senior is on the page |

## Expected failures whose history is one of two that look alike

| Test | What checks it now |
|---|---|
| `TestCopiesFromFarBeyondAHomeSettleNothingWhileAQuarterOfItIsBusy` | The same history, and it passes: the lookup times out |
| `TestTheBusySybilsOfADeadHomeDoNotHideAFarSurvivor`, which passed | **Removed.** It was that very history with the opposite outcome. Two narrower ones replace it: `TestTheSybilsUsualShareOfADeadHomeDoesNotHideAFarSurvivorBySayingBusy` with four busy, and `TestAfterADisasterTheBusySybilsOfADeadHomeDoNotHideAFarSurvivor` with six |
| `TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy` | Its scene now has half of the members in the other version, and passes. `TestWhatIsSavedInOneIPVersionIsNotDeniedInTheOtherWhileTheOnlyBridgeIsBusy` does the same with whole peers. `TestSybilsWhoPoseAsAnotherIPVersionDoNotMakeLookupsFail` has a third, and both histories |
| `TestEightReplayersAreNotBelievedWhenAllHonestHoldersFallSilent` | Its holders listed a version that they had room to carry, which no honest one does. They now answer from real stores: one or two owners with silence for good, and more with silence for 2.5 s. **The node is unchanged.** Both histories are on `TestIDsThatOutnumberTheHonestHoldersCannotHideAKeyByBluffing` |
| `TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut` | The same pause, judged by what the client returns and not by what the node writes |
| `TestNewcomersFindTheLastSurvivorsRecordAtOnce` | `TestNewcomersTimeOutAmongTheDeadUntilTheyHaveWaitedForThem` |
| `TestTheLastMemberFindsWhatItHoldsThoughNobodyElseIsLeft` | `TestTheLastMemberTimesOutUntilSomePeerShowsThatItsLinkWorks` |
| `TestAnOldLinkWorksInANetworkThatHasShrunkAndLostItsInviter` | `TestAnOldLinkToANetworkThatHasShrunkAndLostItsInviterAsksForANewOne` |
| `TestMembersWhoStartWithALinkFromLongAfterTheyLeftWorkThoughMostAreOff` | `TestMembersWhoStartWithALinkFromLongAfterTheyLeftWaitUntilMoreAreOn` |
| `TestAPeerThatReturnsToOnlySybilsIsNotMisled` | `TestAPeerThatReturnsToOnlySybilsFindsItsWayBackWithinAMinute`. It is still told "not found" meanwhile |
| `TestAReaderThatIsBlockedFromTheOnlyHonestSurvivorIsNotMisled` | `TestAReaderThatWasBlockedFromTheOnlyHonestSurvivorIsPutRightAndStaysSo`. It is still given the old version meanwhile |

## Others

`TestLookupThatFailsAfterEarlyRecords` gives its early record an expiry, since the client now drops one that has none left.
