# Tests of marks, paging, presence and unconfirmed answers that changed since 48d5d43a

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `TestAMarkThatTheArchiveLacksLetsNoEarlierEditBack` (`query`, expected to fail) | A mark that a full archive has dropped lets no earlier edit back | `TestAPageThatOverflowsDropsNoMark` (`store`) | It set up the state after a drop by hand, and no code drops a mark any more. `TestARenewalOfAnOldEditGoesByItsMarkAndOnlyWithoutOneByItsDate` still shows that a mark in the archive stops that edit |
| `TestAPageThatCannotGrowPutsItsOldestMarksUnderItsFloor` (`store`) | A full page sheds its oldest marks | The same | Shedding was the bug |
| `TestABackupThatIsRestoredBesideAMemberWhoMissedAnOldValueTakesNoPointerBack` (`dht`) | Expected to fail, for a reader that had seen the later value | The same test demands that this reader never goes back, and keeps the expected failure for a reader that had not | It asserts what it only noted before |
| `walk_test.go`, `TestTheCursorGoesBackForOwnersWhoseRecordsExpiredWhileACallWaited` and `FuzzCursor` (root) | Walks and cursors | The same tests in `paging`, but for the one with real nodes, which stays | Only names and types changed. The fuzz test also covers cursors of several keys |
| `TestAMomentOfBeingBusyDoesNotCutAnAnswerShort` (root) | A later page that is refused for half a second is tried again | The same name in `paging`, where it is refused for 3 s | It swamped the node from the caller's `Early`, which no longer runs between two pages, so it would have passed without testing anything |
| `TestARecordThatEndsBeforeAPageIsRefilledTakesNoPlace` (root) | A page is refilled when its owners are blocked or withdraw between two pages | The same name in `paging`, with the same events and demands | It drove a walk by hand from outside the core. It now goes through a whole search, over a stand-in for the reader |
| `TestPagesGetPastOwnersWhoAreGone` (root) | No answer is empty, also when each call has time for only one page | The second half reads single pages from the core, and demands that none is empty | Its context expired for the second context derived from it, which pinned the root package's own loop |
| `TestPageThatDiesOnItsWayStillMovesTheCursor` (root) | With no time for another page, the cursor moves | The same, with a context that is cancelled after the withdrawal | The same context. The demands are unchanged |
| `TestIdleWatchesLeaveRoomForLookupsInBulk`, `bulk_test.go` (`dht`) | | They call `FindInBulk`, which replaces `LookupInBulk` | Nothing else changed |
| `TestIntervalGrowsUnlessTheLookupFails`, `TestADownloadWaitsOutABusyMoment`, `TestAnAnnounceIsAnsweredWithinEightSecondsAndStillPublished` (`tracker`) | A download whose lookup fails gets a warning and no peers | It gets a failure with the same words, in the same time. The first keeps its old demand for a seed | An empty success is no longer allowed |
| `TestWitnessesWhoAllReplayDoNotKeepAnOwnerOnline`, `TestLuckySamplesMakeNoOwnerBeyondALargePartitionOffline` (`presence`) | Expected to fail | The same scenes demand "unknown" | They are ordinary tests now |
| `TestAnOwnerWhoseClockIsWrongIsOnlineByMostWitnessesWord` (`presence`) | An owner whose heartbeats are 5 minutes off is online | `TestAnOwnerWhoseClockIsWrongIsNeitherOnlineNorGone` demands "unknown" | **It is weaker on purpose.** The reader gets the same packets as in the test of replays above, so only one of the two could pass. "Unknown" is wrong in neither |
| `TestASmallCommunityTellsAPartitionFromAQuarterThatHasStopped` (`presence`) | Three verdicts, where only the polls said that other members were silent | Those members are really silent, in the numbers that the polls implied. Six more cases lie on both sides of the bound, and each must hold with four outcomes of the polls | The old scenes had polls that contradicted their members, which is the sampling error |
| The fixture of `presence` | Its owner looked for a change of address every 1.5 to 4.5 s | Every 3 s, from a random start | Four tests wait 4 s after a move. On seed 1 the fixture had not yet told the beacon of it, so they tested nothing of the node. Their waits and demands are unchanged |
| `archive_test.go`, `fold_test.go` and `markset_test.go` (`query`) | Marks, floors and the archive | The same tests in `marks`. Those of the archive hand their records to the marks as a lookup does, in place of running one | Their histories and demands are unchanged. `TestALookupAsksTheArchiveAboutRecordsUnderAFloor` and `TestALookupFailsWhileTheArchiveCannotBeRead` in `query` keep the way from a lookup to the archive covered |

## The independent check

Each entry was compared with the diff by somebody who had not made it. All are as strict, with these remarks.

- **`TestPagesGetPastOwnersWhoAreGone` had stopped checking whose records its single pages have.** It again demands each remaining owner once.
- **`TestAnOwnerWhoseClockIsWrong…` is weaker, and rightly.** Its packets are those of the test of replays.
- **The fixture of `presence` has lost its slowest looks,** of up to 4.5 s. That is a change of timing, and it is accepted because a real node tells its beacon at once.
- **The limit on "offline" among over 64 members does not stand.** Its two histories look alike only to a reader that asks no further member, and "unknown" is wrong in neither. `TestALargeNetworkIsJudgedByItsSample` demanded the wrong answer. That case is now expected to fail, as Q8 in the list of bugs.
- **Not listed:** `TestARecordThatIsRenewedWhileItsPageIsOnItsWayIsFound` has moved to `find_test.go`, and two tests use the new names of `marks`.

The check changed two tests of `tracker` itself, since the seeds of aria2, rtorrent and scripts now get a failure. `TestIntervalGrowsUnlessTheLookupFails` demands the same warning of a Transmission's seed, and
`TestThoseWhomAFailureWouldKeepAway…` of a qBittorrent's. `TestEveryOtherSeedGetsAFailureAndIsPublished` has the others.
