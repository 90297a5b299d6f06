# After a pause, qBittorrent turns to another tracker of the node's tier

**Found by** a model that tested the fixes since protocol 4, on real processes. It is open, and [failing every stop](bt1-resume-during-a-stop.md) has caused it.

**How it shows.** A torrent has the node's tracker first in a tier, and a working tracker after it. It is paused and resumed. Two minutes later it runs and is not found, and the client has announced only to the other tracker. That happened in 2 of 2 runs, and not at 46615e54.

**Cause.** libtorrent moves a tracker that has failed to the end of its tier, also if the request was a stop. qBittorrent asks only the first working tracker of each tier.

**What was tried.** A mock tracker answered qBittorrent 4.5.2's stop in four ways. After a success it kept its place. After a failure reason, a closed connection or status 503 it lost it.
So [each answer that is known to make a resumed torrent announce](../../client-habits.md) also costs the place, and an announce does not say which other trackers there are.

**An idea that was not built.** The node could answer with success if the client says by uTP that the torrent is paused, ask again a moment later, and restore the lease if it runs by then.
That takes a timer and a lease without an announce. It would not help a client that has uTP off or runs no other torrent, since that gives no reason.

**Why the earlier fix stays.** `attach` gives the node a tier of its own, and the guide asks for that. In a shared tier it was already a matter of order whether the node was asked at all.
The bug that the earlier fix cured hit torrents that were set up as the guide says.

**Tests.** `TestAPauseDoesNotCostTheNodeItsPlaceInATier` is expected to fail, and shows the tracker's part. The story `tier` of the script `clients/running_torrents` shows it with the real client.
