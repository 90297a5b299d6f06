# Crowds and seniority

[The page on capacity](../capacity.md) has the reasons, and both histories of each case that no rule can tell apart.

## Expected failures whose history is one of two that look alike

| Test | What checks it now |
|---|---|
| `TestAHomeThatIsMostlyLiarsMisleadsANewHolder` | `TestAHomeThatIsMostlyHonestGivesANewHolderTheTrueOrder`, which was the same history |
| `TestAFewLiarsMisleadAHomeThatCaughtUpWhileAKeyWasBorn` | `TestAFewHoldersWhoKeptTheirDisksGiveTheRestTheTrueOrder`, which now checks all 24 holders and not one |
| `TestTheFirstOwnersOfAPartitionsSmallSideKeepTheirPlaces` | `TestLiarsWhoWereOutOfReachDoNotPassAKeysFirstOwner`, which now checks the first 20 places and not one |
| `TestAMinorityOfLiarsPadsAPageOnlyWithinItsAllowance`, with `TestTenHonestHoldersKeepTheirSeniorsOnAPage` | `TestBothSidesOfADividedHomeKeepTheirSeniorsOnAPage`, which also checks the larger side's seniors and the cursor |
| `TestACrowdThatWillNotSignDoesNotStopAPublish`, with `TestARecordIsNotCalledSavedIfACrowdWithHonestMembersInItRefuses` | `TestAPublishIntoACrowdThatWillNotSignSoonEndsAsFindable`: not saved, findable within 10 s, and receipts from members who hold the record |
| `TestASilentCrowdThatIsTooLargeToAskDoesNotStopAPublish` | `TestAPublishIntoASilentCrowdThatIsTooLargeToAskSoonEndsAsFindable`, with 1,200 and 10,000 IDs. The two histories look alike only within those 10 s at the upload cap |

## Tests that were changed

| Test | Change |
|---|---|
| `TestThoseWhoMayBeReachableAndCloserThanTheQuorumArePassedOver` | 30 closer members who refuse in a dense home counted as 6, so the record was called saved. They now count as 30. A new case keeps the 6 for members who are silent |
| `TestOnlyThoseWhoJoinACrowdAreJuniorAndNotForLong` | It is `TestOnlyThoseWhoHaveJustJoinedAreJunior`, since every new member is now junior |
| `TestACrowdThatHasJustArrivedIsNamedAfterTheHolders` | A list must name all the holders, and not only 4 |
| `TestAFolderThatAFastClockHasSpoiledRecovers` | Its records now say that they are saved, which they were taken to be before |
