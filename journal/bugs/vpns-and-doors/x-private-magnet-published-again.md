# A private torrent from a bare magnet link was published again when it was resumed

**Found by** a tester of the clients, on real processes.

**How it showed.** It had been withdrawn once it received data. After a pause, members found it again.

**Cause.** Such a torrent was published while it had received nothing, and clients count that anew at each start.

**Fix.** It is published only while what it says it lacks shows that it has no metadata.

**Test.** `TestATorrentThatMayBePrivateIsNotPublishedAgainWhenItIsResumed` in `tracker` failed before.

**Cost.** A public one that has its metadata and no data is no longer published until `attach` is run again. It still gets peers. One that lacks under 16 KiB looks as if it had no metadata.
