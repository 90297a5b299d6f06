# Tests that changed with the count of the absentees

[absentees.md](../absentees.md) has the reasons. A missing minority of under 8 no longer leaves a doubt, so tests that needed a doubt now have more members missing.

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestMembersDenyNothingThatOneWhomTheyMissHasSavedWithNewcomers` | No denial while one of 10 is missing | `TestHalfOfAClubDeniesNothingThatTheOtherHalfHasSavedWithNewcomers`: the same checks while 6 of 12 are | **It is weaker, on purpose.** Its history is now a limit, and is half of `TestOneWhoHasSavedWithNewcomersWhileAllWereOffLooksLikeOneWhoHasLeft`. The other half demands an answer to the same packets |
| `TestTheMorningsMembersDenyNothingThatTheEveningsHaveSaved` | A time-out for an absent key while 6 of 20 are off, and "not found" once they are back | "Not found" while those 6 are off | The same limit. All that it demands while 9 are off is unchanged |
| `TestADoubtAboutOneMemberEndsWhenThatIsBack` | A time-out while one is missing, and an answer a minute after it is back | `TestADoubtEndsOnceTooFewAreMissingToHaveSavedAnything`: a time-out while 8 are, and an answer a minute after one is back | The same two checks, on either side of the new line |
| `TestMembersWhoMissOneOtherStillOutweighThoseWhoPoseAsHavingBeenAway` | That 5 members with a doubt outweigh 6 liars | `TestMembersWhoMissAFewOthers…`: that 3 outweigh 4 | Three is the least that the rule allows |
| `TestAMemberThatIsStillListedCanBeForgotten`, `TestForgettingIsRefusedForAMemberThatAnswersAndIsVoidOnceItDoes` | Their checks with one member missing | The same with 5 of 10, and with 9 of 20 | Only the set-up changed |
| The three of few-missing, the two of liars-vouch and that of first-day-image, in `known_lookalikes_test.go` | A denial. They were expected to fail | The same denials in `holder_lookalikes_test.go`, each beside a history that looks alike and must be answered | They also demand the record once its holders are back. The two liars are now earlier members, so that no proof of age tells them from friends |
| `TestWhatATallyLeavesInDoubt` | A doubt for each of 50 tallies | The same doubts, in the new fields | "Too few have" now has 7 of 14 missing, where it had 7 of 18. "Liars tell a newcomer otherwise" has its warnings counted as missing, as the census does. 15 rows are new |
| The script `morning-doubts-absent-keys` | That 99% of absent keys are answered a minute after 20 members return to one holder, while 11 who saved are off | [A copy](../../lab/scripts/absences/morning_hand_over.py) with the same load, in which the 20 join through that holder alone. From 10 s after the hand-over 99% end as "not found" or `network_split`, and from a minute after the 11 are back as "not found". No saved key may be denied | **It is weaker.** The hand-over takes over a minute, which is an open bug, and `network_split` hides the holders' doubt while the 11 are off. An untrusted holder and 11 silent members are [two limits](../absentees.md#the-morning-script). |
| `TestAFifthOfLiarsBesideASmallerShiftLookLikeAFifthWhoStayedOn` | Its liars started together with the morning's members | They are on beforehand, like those who stayed | The two histories differed in that, which seed 3 showed. The checks are unchanged |
| `TestAMemberThatRemembersAllItCanStillNotesWhoLapses` | Its member did not renew its own announcement | It does | On seed 1 the member itself lapsed first. The check is unchanged |
