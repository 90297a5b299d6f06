# A torrent that is resumed while its stop is unanswered stays withdrawn for five minutes

**Found by** a tester of the clients, with qBittorrent 4.5.2.

**How it showed.** Torrents were paused and resumed within half a second, while the node was held up or had 150 stops to answer. They seeded, and were not found for 15 minutes.

**Cause.** libtorrent sends no start while a stop is in flight, and takes the stop's reply for that of the start. The reply asked it to come back in 15 minutes.

**Fix.** In part. The reply asks for 30 seconds, of which libtorrent makes five minutes. To shake hands with the client after its stop would close the gap, but a client also sends a stop when the tracker is taken off a torrent that it goes on seeding. That one must stay withdrawn.

**Test.** `TestATorrentThatIsResumedDuringItsStopIsPublishedAgain` in `internal/gateway/tracker` checks the reply, and expects the five minutes as a failure.

**Cost.** None.

**Since fixed.** [Client habits](../../client-habits.md) has how.
