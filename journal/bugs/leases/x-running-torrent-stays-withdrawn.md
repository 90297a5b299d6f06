# A running torrent that a review took for stopped was never published again

**Found by** a model that tested the connectors, on real processes.

**How it showed.** There were two ways.

- A seed in rtorrent had all the peers that it takes, and one of its announces failed because the node was cut off. It was not found for as long as it was full. It stayed published if it had room, or if no lookup failed. Commit 6c279caf does the same.
- Three seeds were published, and qBittorrent's IP filter was then turned on with a list that has 127.0.0.0/8. After their next announce all were withdrawn, and later announces were called forgeries. Commit 6c279caf keeps them.

**Cause.** [A review](../../reviews.md) takes a refusal for a stop after a failed announce, since a client that runs the torrent soon comes back. It also does so for a libtorrent without peers that hangs up at once, as one with a filter does.
The client did come back. But a new lease needs a handshake, which it refused for the same reason as before.

**Fix.** libtorrent and rtorrent have a `key` for each torrent. An announce that has the key of a believed start, and is no start itself, needs no handshake unless the client disowns the torrent. A stop ends that.

**What is left.** The torrent is still withdrawn until that announce, which is up to 15 minutes for a filter. The node remembers the keys of the last 1,024 starts at least, and none through a restart.
A full download of rtorrent's whose start has never had an answer is not helped, since it repeats the start.

**Cost.** A torrent's other trackers know its key. If the client has dropped the stop, they can forge an announce for that torrent.

**Tests.** `TestATorrentThatWasTakenForStoppedIsPublishedAtItsNextAnnounce` and `TestTheKeyOfAStartPublishesNothingAfterAStop`.
