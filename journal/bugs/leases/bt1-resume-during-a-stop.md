# BT1: a torrent that was resumed during its stop stayed withdrawn

**Found by** CI, where `TestBitTorrentAtHome/a_resume_during_a_stop` failed once after many passes. A model that traced that failure ran 2,640 copies of the story
on starved cores at 48d5d43a, of which 9 failed, and wrote the scripts `landing/resume-*`.

**How it showed.** qBittorrent was seeding, its tracker was "working", and nobody found the torrent until the next announce, five minutes later.

**Cause.** libtorrent sends no start while its stop is unanswered, and takes a success for the answer to the start. So the tracker shook hands with the client, and
failed the stop if the torrent was running. That took a failed check for proof of a pause, and was wrong in three ways:

- libtorrent [refuses one handshake in 256](bt2-one-handshake-in-256.md) for a torrent that runs.
- The resume could fall between the handshake and the answer. What counts is the state when the client reads the answer, and no handshake can know that.
- With encryption off, or with only uTP, the handshake never succeeded.

**Fix.** The check is deleted. Every stop of libtorrent's gets a failure with an interval of 1 s, also when the disk has failed or the node was slow. A torrent that
runs then announces again, and one that is paused does not.

**Cost.** A paused torrent shows its tracker as not working, with the reason "the torrent is published only while it runs". A stop is one handshake cheaper.
If another tracker shares the tier, the client turned to that one. So [this fix has been replaced](x-pause-loses-a-shared-tier.md).

**Not chosen.** Closing the connection without an answer [also works](../../client-habits.md), and shows the same state with no reason.

**Tests.** `TestATorrentThatIsResumedDuringItsStopIsMadeToAnnounceAgain`, which demanded a success for a torrent that was not running at the handshake. That was the bug, so it now demands the failure in both cases.
