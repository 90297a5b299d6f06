# One refused handshake by uTP left a torrent unpublished

**Found by** a model that traced a failure of `TestBitTorrentAtHome/a_client_that_takes_only_uTP`.

**How it showed.** A qBittorrent that took only uTP, and required encryption, seeded a torrent that nobody could find for the three minutes that the test waited.

**Cause.** libtorrent refuses [one encrypted handshake in 256](bt2-one-handshake-in-256.md). By uTP the tracker made only one, and fell back to one in the clear,
which such a client refuses too. qBittorrent 4.5.2 refused 6 of 2,000 such pairs for a torrent that it had. Half a second without an answer also counted as a refusal.

**Fix.** The tracker asks by uTP in the first three tries of a proof, and not only in the first. Clients without libtorrent get two tries in all.

**Cost.** A client that is silent in uTP takes up to a second longer to be believed when it refuses by TCP.

**Test.** `TestAHandshakeByUTPThatIsRefusedByChanceDisprovesNoTorrent`.
