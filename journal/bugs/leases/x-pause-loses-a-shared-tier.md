# After a pause, qBittorrent turns to another tracker of the node's tier

**Found by** a model that tested the fixes since protocol 4, on real processes. [Failing every stop](bt1-resume-during-a-stop.md) had caused it.

**How it shows.** A torrent has the node's tracker first in a tier, and a working tracker after it. It is paused and resumed. Two minutes later it runs and is not found, and the client has announced only to the other tracker. That happened in 2 of 2 runs, and not at 46615e54.

**Cause.** libtorrent moves a tracker that has failed to the end of its tier, also if the request was a stop. qBittorrent asks only the first working tracker of each tier.

**What was tried.** A mock tracker answered qBittorrent 4.5.2's stop in four ways. After a success it kept its place. After a failure reason, a closed connection or status 503 it lost it.
So [each answer that is known to make a resumed torrent announce](../../client-habits.md) also costs the place, and an announce does not say which other trackers there are.

**Fix.** A stop fails only if one handshake shows that its torrent runs. Otherwise it succeeds, and the node asks again after 10 s, when the client has read that or given up. If the torrent runs by then, its lease is restored for six minutes,
by when libtorrent announces by itself. Both steps need only a handshake that succeeds, so they work without uTP.

**Cost.** Two handshakes for each stop. A torrent that is paused, loses this tracker and is resumed within those 10 s is published for six minutes more. A magnet link that may be private is never restored.

**What is left.** A torrent that already runs again when its stop arrives still costs the place in a shared tier, [as any outage does](../../reviews.md#where-a-client-gives-no-means).

**Tests.** `TestAPauseDoesNotCostTheNodeItsPlaceInATier`, `TestATorrentThatIsResumedJustBeforeItsStopSucceedsIsPublishedWhileItRuns`, and the story `tier` of the script `clients/running_torrents`.
