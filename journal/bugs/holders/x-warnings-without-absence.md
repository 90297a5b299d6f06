# Holders warned everyone of records that had never been saved

**Found by** a tester of [the fix for small networks](x-small-network-no-doubt.md), on real processes. That fix caused it.

**How it showed.** Among 24 members, keys without records timed out everywhere. No answer was wrong.

- One member provided 400 keys while its line was down, came back, and was switched off. In the next minute 107 of 120 such lookups gave 504.
- An outsider sent six plain `Store`s a second, to one member at a time. 371 of 900 gave 504, for as long as it went on.

**Cause.** A holder took any copy that its home lacked for a sign of a library from beyond a partition. But only saved records are promised, and saving takes eight signers.

**Fix, for a holder's own records.** `replication/apart.go`. It knows which version others have signed for. It asks the home about that one, and about none if there is none. So a saved version still counts when an unsaved one has replaced it.

**Tried and undone, for the outsider.** A copy counted only if the holder had been apart since it came: off, behind, strained, with a third of its neighbours silent, or in a network that had grown by half.
That ended the time-outs, and [gave wrong answers](x-bridged-holder-never-warns.md).

Going by a copy's age lost on paper. An outsider can store faster than neighbours may pull, and so have copies grow old. An honest holder would warn late.

**Tests.** `TestAMemberThatProvidedWhileItsLineWasDownLeavesNobodyInDoubt` in `internal/dht` failed before.
`TestAHolderIsWaitedForAfterAPartitionThatOutlastedTheLists` and `TestAHolderWarnsOfItsOwnRecordsOnlyIfTheHomeLacksASavedVersion` guard the other side. The tester's first script had no time-out in 120 after the fix.

**Cost.** No format changes.

**What is left.** A holder cannot tell an outsider's records from saved ones, and warns of both. Nor can it tell [a housemate's](x-housemate-warns-of-unsaved.md). These tests in `replication` are expected to fail:
`TestAnOutsiderCannotMakeAHolderWarnTheMembers`, `TestAnOutsidersStraysDoNotMakeAHolderWarnTheMembers`, `TestAnAbsenceIsNoReasonToWarnOfWhatHasComeSince` and `TestAnOutsiderCannotMakeAHolderWarnWhileAThirdOfItsNeighboursAreSilent`.
