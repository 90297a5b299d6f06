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

## When silent elders came to cost a time-out

`TestAKeyIsFoundBesideANewCrowdIfItsHoldersAreGoneOrLie` wanted an answer within 5 s if all of a new crowd's elders were silent, or 20 of them. A reader sees just the same if they are flooded and have an update, so those two cases demanded [a wrong answer](check-3.md#the-new-rules-of-the-core).

| Its case | Now |
|---|---|
| All are gone, or 20 keep silent | `TestAKeyWhoseEldersAreGoneIsFoundOnceItsCrowdIsNoLongerNew` wants a time-out while the crowd is junior, and the same answer within 5 s afterwards. **That is less strict about availability** |
| Ten liars seem busy | `TestAKeyIsFoundBesideANewCrowdThoughMostOfItsEldersAreGoneOrLie` has 10 and 11 of 24, and 19 of 40. It had 27 at 19b56eda, until a second reader showed that 13 placed IDs could then speak for 24 busy elders. It also has 14 silent of 24. Its salted homes have the older version, where they had the newer |

Of the third check's histories, the suite has up to 12 replayers beside busy elders, and up to 9 beside silent ones. **With 13 and with 10 the reader still gets the older version.** Those are the mirror images of the last row.
