# BT4: a torrent that is paused during its first announce stays published

**Found by** a model that tested real clients, with `programs/pause-during-first-announce`.

**How it shows.** "Resume all" and then "Pause all" in qBittorrent, with 200 seeds. At 48d5d43a up to 197 stayed published. On protocol 4 the script passed twice, which was first taken for a cure, and on a third run 5 stayed.

**Cause** (read). libtorrent sends a stop only if its start has been answered. A start that arrives after the pause now fails its handshake, but one that is paused between the handshake and the answer keeps its lease.

**Fix.** Ten seconds after the answer the node [asks the client](../../reviews.md). Here all torrents are paused, so it gives no reason and hangs up at once. That counts if it has no TCP peer, and so cannot be full.
Transmission and rtorrent drop a stop in the same way, and are asked too.

**Cost.** One more handshake for each start.

**What is left.** Where the node cannot see the client's connections, as on macOS and Windows, a client that runs no torrent at all shows nothing, and the lease runs out.

**Tests.** `TestATorrentThatIsStoppedBeforeItsStartIsAnsweredIsWithdrawn`.
