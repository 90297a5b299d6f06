# Holders warned everyone of records that had never been saved

**Found by** a tester of [the fix for small networks](x-small-network-no-doubt.md), on real processes. That fix caused it.

**How it showed.** Among 24 members, keys without records timed out everywhere. No answer was wrong.

- One member provided 400 keys while its line was down, came back, and was switched off. In the next minute 107 of 120 such lookups gave 504.
- An outsider sent six plain `Store`s a second, to one member at a time. 371 of 900 gave 504, for as long as it went on.

**Cause.** A holder took any copy that its home lacked for a sign of a library from beyond a partition. But only saved records are promised, and saving takes eight signers.

**Fix.** `replication/apart.go`. A copy is a reason to warn only if it may have been saved without its home.

- The holder must have been apart since that version came. It has been if it was off or fell behind, if a third of the members around it were silent, if it was too strained to tell, or if the network has grown by half. The last is how a partition ends that has outlasted the lists.
- Of its own records it knows which version others have signed for. It asks the home about that one, and about none if there is none. So a saved version still counts when an unsaved one has replaced it.
- Strays had the same mistake, and for longer: among 90 members an outsider could store them on one, whose offers were then wanted. A stray no longer counts if it was stored out of place and the holder has not been apart since.

Going by a copy's age lost on paper. An outsider can store faster than neighbours may pull, and so have copies grow old. An honest holder would warn late.

**Tests.** `TestAMemberThatProvidedWhileItsLineWasDownLeavesNobodyInDoubt` in `internal/dht`, and `TestAnOutsiderCannotMakeAHolderWarnTheMembers`, `TestAnOutsidersStraysDoNotMakeAHolderWarnTheMembers` and `TestAnAbsenceIsNoReasonToWarnOfWhatHasComeSince` in `replication`, failed before.
`TestAHolderIsWaitedForAfterAPartitionThatOutlastedTheLists` and `TestAHolderWarnsOfItsOwnRecordsOnlyIfTheHomeLacksASavedVersion` guard the other side. The tester's scripts now have no time-out in 120 and in 450.

**Cost.** No format changes. A member looks at up to 48 neighbours every 10 s, and whenever one falls silent. While it is apart it goes through its store every 10 s, if that has changed.

**What is left.** While a third of a member's neighbours are silent, or in its first seconds, it cannot tell an outsider's records from saved ones, and warns of both.
`TestAnOutsiderCannotMakeAHolderWarnWhileAThirdOfItsNeighboursAreSilent` is expected to fail.
