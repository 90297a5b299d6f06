# Programs, lists and the page

| Test | What it demanded | What replaces it, and why that is as strict |
|---|---|---|
| `TestADownloadWaitsOutABusyMoment` | A download at a node that stays busy is answered within 9 s | Within 8 s |
| `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt` | 64 digits under the heading `hash v2` give all 64 | They give the first 40, which is what clients announce. The old value was the bug |
| The helper `read` of those tests | It showed every entry | It leaves out the new notes about comments, so the cases demand the same keys and errors as before. `TestACommentIsAFaultOnlyIfItMayAsWellBeARow` checks the notes |
| `TestWhichTorrentsGetTheTracker` | The calls that a fake client gets | The same calls. The fake now applies them, since attach reads the trackers back |
| The tests of `transmission_test.go` | | They open the client with a `Remote` in place of a URL, and demand the same |
| `TestShareAndWithdraw` | One address serves three shares, and the page says "Withdrawing" | It types the address for each, since keeping it was the fault. It waits for "Withdrew", which comes only once the node has saved that |
| `TestADoubleClickWithdrawsOneItemAndKeepsThePlace`, `TestWithdrawAllTakesJustWhatWasConfirmed`, `TestAHybridTorrentIsWithdrawnWhole` | "Withdrawing" | "Withdrew", likewise |
| `TestSharingDropsAndChangesNothingUnsaid` | Two links on a line are refused by name | Both are in the library, under their names |
| `TestADoubleClickUnblocksOneOwner` | The row goes, and a second click presses no other button | The row stays and says "unblocked". The second click is checked as before |

## Checked against the diff by somebody else

| Test | Verdict |
|---|---|
| `TestADownloadWaitsOutABusyMoment` | Stricter in time. The row leaves out a second change: it demanded a warning, and now takes the words in a failure too. That is meant, since a download without a peer must not take it that there is none. `TestAnAnnounceIsAnsweredWithinEightSecondsAndStillPublished` demands the failure exactly, and `TestIntervalGrowsUnlessTheLookupFails` a seed's warning |
| The `hash v2` case | As strict. It has one exact value, as before |
| The helper `read` | As strict. It drops only `ErrComment`, which did not exist |
| `TestWhichTorrentsGetTheTracker`, `transmission_test.go` | As strict. No expectation has changed |
| `TestShareAndWithdraw` and the three with "Withdrew" | Stricter, since the word now waits for the save. Their checks of the library are unchanged |
| `TestSharingDropsAndChangesNothingUnsaid` | As strict. It checks the library's names, where it had checked only a message |
| `TestADoubleClickUnblocksOneOwner` | As strict. The first row loses its button, so the second click still goes to the next owner's |
