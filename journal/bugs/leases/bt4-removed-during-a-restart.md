# BT4: a torrent that was removed while its node restarted stayed published

**Found by** a model that tested real clients, with `programs/stop-during-restart-is-lost`. The row's script about rtorrent already passed on protocol 4, and [a pause during the first announce](bt4-paused-during-first-announce.md) has its own page.

**How it showed.** A torrent was removed from qBittorrent during the three seconds of a restart. Other members found it there for the rest of its 40 minutes.

**Cause.** libtorrent does not repeat a stop that has failed, and the node took up its leases without asking.

**Fix.** Half a minute after a start, the tracker shakes hands for each of libtorrent's leases that has not been announced since. It ends one only if
the client says outright that it does not know the hash, or has paused the torrent. [A mere refusal proves nothing](x-restart-withdraws-busiest-seed.md). A client that is not listening, or takes no handshake, keeps its leases.
An announce that comes during the check has a later place, and stands.

**Cost.** One handshake for each such torrent at each start, one at a time. A client that is still loading after half a minute has those torrents withdrawn until it announces them.

**A second fix.** A torrent still stayed published if the client had uTP off, or ran no other torrent, since it then gives no reason. Other clients were not asked.
Now all are, and [each has its own sign](../../reviews.md#what-each-client-can-say). The stories `paused_without_utp` and `all_paused` of `clients/running_torrents` fail without that and pass with it, and `busy_without_utp` keeps its seed.

**Tests.** `TestATorrentThatIsRemovedWhileTheNodeRestartsIsWithdrawn`, `TestAfterARestartOnlyAClientThatHasShakenHandsIsTakenAtItsDenial`.
