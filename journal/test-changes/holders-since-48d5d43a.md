# Tests that changed with the rule for testimonies

[testimony.md](../testimony.md) has the reasons. The first six rows accept a time-out that the old form did not, and need a second reader most.

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestTheMorningsMembersDenyNothingThatTheEveningsHaveSaved` | "Not found" for an absent key once 3 of the evening's 9 are back | A time-out then, and "not found" once all are back. The records settle as early as before | The six may have saved it with newcomers, as in `TestMembersDenyNothingThatOneWhomTheyMissHasSavedWithNewcomers` |
| `TestAMemberThatHasLostAFileOfItsVaultDeniesNoKey` | "Not found" for an absent key while one member is off | The same once that one is back | The same |
| `TestAnOwnerBringsItsUpdatesToAMemberWhoIsOnOnlyOnceTheOthersAreOff` | "Not found" for withdrawn keys, while the other members are off | No version of them is shown at that time. After an hour's absence, "not found" follows `forget` | The same |
| The three tests of `forgottenOffer` | "Not found", once one earlier member is back among ten who have lost their disks | Nothing is shown at that time, and "not found" follows the founder's `forget` | One member's word is that of `TestOneLiarCannotMakeALostFounderDenyASavedKey` |
| `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` | No time-out after the giver's death. It was expected to fail | Every reader is told "not found" from 30 s after it | It is weaker, and a limit. The giver looks like a paused holder of saved records. The first form of this test allowed 20 s, from one measurement, and failed at 23 s. Four missed calls take up to half a minute, and fewer would shorten the pause that is safe |
| `TestHoldersOnRecentDiskImagesGiveNoOldVersionWhileTheRestAreUnheard` | No old version. It was expected to fail | `TestRecentDiskImagesLookLikeAPowerCutUntilAnotherHolderIsBack` plays both histories: the power cut settles, and the images give the update 10 s after a holder is back | It is weaker, and a limit |
| `TestAClubsRecordsSettleThoughEightMembersHaveLeftForGood` | A settled record. It was expected to fail | The record is shown within 5 s, and all settle after one `forget`, on the next day too | Without the operator's word it is the history of the first row |
| `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing` | "Not found" after 10 minutes. It was expected to fail | The same within that time, after `forget` | Without that it is the history of a founder that has moved |
| The two tests of one liar, that of unknown signers, and that of a first day's disk image | No denial. They were expected to fail | The same, with more liars, a second lie, restarts and a late address | They are stricter |
| `TestWhatATallyLeavesInDoubt` | No doubt for under 8 lapsed, or for one sure member. Two rows were about `backed` | "May lack" for those. `backed` is gone | Each changed row has more doubt |
| `TestAnEarlierReleasesStoreWasCompleteWhenItLastHeardAPeerUnlessItShowsADoubt` | A newcomer in its wait counts as complete | It does not | The old row pinned the bug |
| `TestALoneFounderOfAnEarlierReleaseKeepsItsDoubtOrItsCertainty` | `alone-at` is deleted | Only the other two old entries are | That entry is in use again |
| The mutants `lapsed-are-gone` and `silent-are-gone` | | They also clear the new counts | They make the same weakening |
| Two tests that called `StartAnew` | | They call `Forget` with the peer's own key | It does the same |
