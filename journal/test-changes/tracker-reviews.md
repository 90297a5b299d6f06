# Tests that changed with the tracker's reviews

The model that wrote [the change](../reviews.md) made this list, and [a second reader has checked it](checked-since-6c279caf.md).

| Test | What it demanded | What it demands now, and why |
|---|---|---|
| `TestATorrentThatIsResumedDuringItsStopIsMadeToAnnounceAgain` | libtorrent's stop fails, whether or not the torrent runs | It fails if the torrent runs. The other half was [the bug](../bugs/leases/x-pause-loses-a-shared-tier.md). What it guarded, a resume just before the answer, is now `TestATorrentThatIsResumedJustBeforeItsStopSucceedsIsPublishedWhileItRuns` |
| `TestADownloadWhoseAnnounceHasFailedIsFollowedAfterARestart` | A lease outlasts an hour, after the first tracker's list of failures has been cleared | The same. That list is gone, so the test moves the lease to another key without its place |
| `TestAPauseDoesNotCostTheNodeItsPlaceInATier`, `TestATorrentThatRtorrentEndsDuringItsFirstAnnounceStaysPublished` | Each was expected to fail | Each is an ordinary test, with further demands |
| `TestATorrentThatLibtorrentPausesBeforeItsStartIsAnsweredIsWithdrawn` | It was expected to fail | It is `TestATorrentThatIsStoppedBeforeItsStartIsAnsweredIsWithdrawn`, for three clients |
| `TestANameThatKuboPublishedWhileItsNodeWasOffIsAskedFor` | It was expected to fail, until the node asked Kubo for its names | It is deleted, since Kubo has no such command. The story of Kubo's settings demands the period that makes up for it |
| The tracker's fixture | Some checks made real connections to the tests' made-up addresses, and failed | They are stubs with the same results |
