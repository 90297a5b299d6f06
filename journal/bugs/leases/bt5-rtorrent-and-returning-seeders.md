# BT5: rtorrent never announces again, and qBittorrent never fetches from a seeder who comes back

**Found by** a model that tested real clients, with `programs/rtorrent-seed-never-announces` and `programs/returning-seeder-is-never-dialled`. Both are open. The row's third script, `landing/rtorrent-dials-into-seeders-dial`, passes on protocol 4.

**rtorrent.** The node holds the first announce of a download that has no peer. If a seeder dials in and the download ends meanwhile, rtorrent drops the request, and never calls a tracker
that has not answered it. That takes `pieces.hash.on_completion.set = no`. The seed stays published as a download, and its record runs out after 40 minutes.
Two cures were considered, and neither was built. Answering the first announce keeps rtorrent away for five minutes, where a minute is promised.
Renewing the lease for as long as handshakes succeed would keep publishing a torrent whose user has taken the tracker off.

**The returning seeder.** libtorrent is given the absent seeder, fails to reach it, and from then on dials it only when the node names it, which is always by uTP. aria2 has no uTP.
Leaving offline owners out of the answer would cure only the case in which the seeder's node was off too. The rest needs a way to make the client forget its failures.

**Tests,** both expected to fail. `TestATorrentThatRtorrentEndsDuringItsFirstAnnounceStaysPublished`, and `TestAWaitingLibtorrentKeepsItsTriesForASeederThatIsOffline`, which shows the tracker's part of the cause and not the stalled download.
