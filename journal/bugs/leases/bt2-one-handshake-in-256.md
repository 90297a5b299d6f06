# BT2: one forged announce in 256 was believed

**Found by** a model that traced a failure of CI, with `landing/forgery-wins-by-chance`. `TestBitTorrentAtHome/forgeries_through_qBittorrent` had failed 4 times in 720.

**How it showed.** A stranger's tracker redirected qBittorrent to a stop of its own making, and a running torrent was withdrawn.

**Cause.** Before 2.0.13, libtorrent does not pad the shared secret of an encrypted handshake, so it refuses those whose secret begins with a zero byte.
That tester saw qBittorrent 4.5.2 refuse 32 of 8,000, which were exactly those. The tracker took one refusal for proof that the client did not serve the torrent.

**Fix.** `shakeHands`, through which every encrypted handshake by TCP goes, tries three times with fresh keys. All three fail by chance once in 17 million.
Handshakes by uTP fell back to one in the clear, which [was not enough](one-handshake-by-utp.md).

**Cost.** A true "no" takes three connections in place of one.

**Not chosen.** Repeating only the handshakes whose secret begins with a zero would cost nothing, but the library does not show the secret.

**Tests.** `TestAHandshakeThatIsRefusedByChanceDisprovesNoTorrent`.
