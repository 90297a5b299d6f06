# Transmission sent only stops once one had been refused

**Found by** a model that tested the fix for forged announces, on real processes.

**How it showed.** After "Verify local data", or a pause of 2 s, Transmission never announced the torrent again.

**Cause.** The tracker answered a stop of a running torrent with an error. libtorrent then announces again, but Transmission repeats its stop.

**Fix.** Other clients than libtorrent's are told of success, and the lease stays.

**Cost.** If such a client was in fact just stopping, its record lasts until the lease ends.

**Tests.** `TestOnlyLibtorrentIsRefusedAStopOfARunningTorrent`, and the script `resumed-transmission-only-sends-stops`.
