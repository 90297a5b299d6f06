# Tests of holders that changed with the roll call's witnesses

[A second reader has checked these](checked-since-6c279caf.md).

| Test | Change | Why |
|---|---|---|
| Those of outvoted-warning, merged-member, late-holder and placed-and-slow | They are ordinary tests, with more cases, and check the old version as well | The bugs are fixed. The travellers' evening has ten members, since eight of 13 no longer save |
| `TestClubsThatDenyWhatTheAbsentHaveSaved` | It is deleted. Its seeds and 2083036 are in `lab/soak/testdata`, where they must pass | The same. 2083036 has 55 peers, so only `make soak` runs it |
| `TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils` | The survivors' rolls fall before its last newcomer joins. The check of the island is unchanged | It demanded a settled record of a newcomer among a fifth of the members. That worked because the link's maker gave it the size of their side |
| `TestHalfOfAClubDeniesNothingThatTheOtherHalfHasSavedWithNewcomers` | It calls `letRollsFall` | Six of 12 no longer save with three newcomers. It is about the holders' doubts once they have |
| `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther` | Its bound on time-outs is unchanged, and is now the expected failure `slow-homecoming`. A denial still fails it, and so do four time-outs in five | [The roll call costs that bound](../roll-call-witnesses.md#a-bound-that-is-missed) |
| `TestTheRollFallsOnceAWritersCallPasses` | It checks only the start of the entry on disk | The entry has two more fields |

The simulator now tells a peer's first life that it is newborn, as a real node knows. That changes the dice of every scenario with a join.
