# A popular torrent in qBittorrent was refused as forged

**Found by** a model that tested the clients, on real processes.

**How it showed.** 2,000 mock peers had called on a seed, which so had the 100 that it takes. After `attach`, members were told that nobody has it.

**Cause.** `checkStart` took a refused handshake for proof. A full libtorrent takes a caller only if its address ranks above that of a peer it has, and otherwise hangs up at the same step as for an unknown hash.

**Fix.** libtorrent's refusal does not count for a key that the user has named. `attach` names each public torrent, and now does so before it adds the tracker. Names are on disk, so this outlasts a restart.

**Cost.** A stranger can have a torrent published that was attached once and has been removed since, while the node still has its name.

**Still open.** A torrent that came with the tracker's URL and was never attached is still refused while it is full and has no lease. `TestAFullTorrentThatWasNeverAttachedIsPublished` shows that.

**Tests.** `TestAnAttachedTorrentIsPublishedThoughLibtorrentHasNoRoomForAHandshake` in `tracker` failed before. So did the tester's script, which now passes. `TestAPublicTorrentIsNamedBeforeItCanAnnounce` in `torrent` has the order.
