# Tests that changed with the count of the neighbourhood

[witnesses.md](../witnesses.md) has the reasons.

| Test | It demanded | It now demands | Why that is as strict |
|---|---|---|---|
| `TestAFifthOfLiarsCannotMakeALargeClubDenyWhatItsEveningHasSaved` | That one reader denies the key. It was expected to fail | That three readers time out, in the same history | The bug is mended. What is left of it has the new `TestAFifthOfLiarsCannotSpeakForAShiftThatIsSmallerThanThey` |
| `TestWhatATallyLeavesInDoubt`, "a founder is" | No doubt | The same, with the new field that a founder's word sets | Only the literal changed. Seven rows are new |
