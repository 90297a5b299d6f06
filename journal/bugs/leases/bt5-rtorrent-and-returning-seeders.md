# BT5: rtorrent never announces again, and qBittorrent never fetches from a seeder who comes back

**Found by** a model that tested real clients, with `programs/rtorrent-seed-never-announces` and `programs/returning-seeder-is-never-dialled`. The first is fixed, and the second in part. The row's third script, `landing/rtorrent-dials-into-seeders-dial`, passes on protocol 4.

**rtorrent.** The node holds the first announce of a download that has no peer. If a seeder dials in and the download ends meanwhile, rtorrent drops the request, and never calls a tracker
that has not answered it. That takes `pieces.hash.on_completion.set = no`. The seed stays published as a download, and its record runs out after 40 minutes.

Now [a review](../../reviews.md) finds that it has every piece, publishes it as a seed, and renews it for as long as it shakes hands. Answering the first announce was not chosen, since that keeps rtorrent away for five minutes.
The cost is that disabling the tracker no longer ends such a seed, though stopping it and `lanternway withdraw` do. A bitfield does not show whether up to seven last pieces are missing. Such a download counts as a seed until its next try.
So that a forged announce is not renewed in this way, a torrent that has every piece when it announces is no download. A forgery for one that rtorrent is fetching, and finishes within 40 minutes, still is.

**The returning seeder.** libtorrent is given the absent seeder, and fails by uTP and then by TCP. When the node names it again, it dials twice by uTP, which aria2 lacks.
`peer_connection::fast_reconnect` hurries only two dials for each peer, and those are then spent. The dial by TCP is due three minutes later, and the node used to name the peer again before that, which was its third failure and its last.

The node now waits for that dial. In a captured run the file came 193 s after the seeder, where it had not come in eight minutes. [A seeder whose client has gone is also withdrawn](client-quits-without-a-word.md) within 30 s, so fewer downloads are given one.
The cost is that a peer who has failed before is named again after 192 s, and not after 100.

**What is left.** A minute is promised. No message of a peer's makes libtorrent dial by TCP or forget a failure, and only a tracker's answer lowers the count, every five minutes. If the seeder's machine is away for minutes, the tries are still used up.
Leaving offline owners out of the answer would hide a client that runs while its node is off. The node could try each seeder's port first, but it would then dial strangers outside the client's VPN or interface. Neither was built.

**Tests.** `TestATorrentThatRtorrentEndsDuringItsFirstAnnounceStaysPublished`, `TestAForgeryOfATorrentThatTheClientSeedsIsNotRenewed` and `TestLibtorrentIsLeftToTryTCPAtASeederThatHasComeBack`. `TestAWaitingLibtorrentKeepsItsTriesForASeederThatIsOffline` is expected to fail.
