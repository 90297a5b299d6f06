# rtorrent does not hear of a later seeder for over five minutes

**Found by** a tester of the clients, with rtorrent 0.9.8.

**How it showed.** Behind a router, it announced once. 330 s after a seeder had come it had not asked again.

**Cause.** It does not heed an interval of 30 s, and took up no introduction. Those are the only two ways that a tracker has.

**Fix.** None. The guide now says which clients the minute holds for. Publishing and stopping work with rtorrent, and everything with Deluge 2.0.3.

**Test.** "rtorrent comes first" in `TestBitTorrentAtHome` is expected to fail.

**Cost.** None.

**Since fixed.** [Client habits](../../client-habits.md) has how.
