# A restart of the node withdrew the busiest running seed

**Found by** a model that tested the fixes since protocol 4, on real processes. [The check after a start](bt4-removed-during-a-restart.md) had caused it.

**How it showed.** qBittorrent had all the connections that its global limit allows. Half a minute after the node restarted, other members no longer found its most popular torrent, which was still seeding.
That happened in 3 of 3 runs in which another torrent was added after the restart, and in 1 of 5 in which two old torrents were checked.

**Cause.** The check took a torrent for stopped if the client refused 128 handshakes for it and had taken one for another. At its global limit, libtorrent makes room for a caller by dropping a peer of
the torrent that has most. So it takes callers for every other torrent, and refuses all for that one, from whatever address they come.

**Fix.** That rule is deleted. A lease ends only if the client gives its reason, which it does by uTP. qBittorrent 4.5.2 gave 257 for an unknown hash, 2 for a paused torrent and 15 for a full one. The first two now count.
The check of a first announce uses the same question, so it too takes "paused" for a no.

**Cost.** A client that has uTP off gives no reason. What it stops while the node is off stays published until the lease runs out, as it did before the check was added. A stopped torrent now takes a few connections, where it took about 400.

**Tests.** `TestATorrentThatIsRemovedWhileTheNodeRestartsIsWithdrawn`, `TestLibtorrentDisownsATorrentThatIsRemovedOrPausedAndNotOneThatIsFull`, and the stories `busy` and `paused` of the script `clients/running_torrents`.
