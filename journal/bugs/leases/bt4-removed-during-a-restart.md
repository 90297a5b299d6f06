# BT4: a torrent that was removed while its node restarted stayed published

**Found by** a model that tested real clients, with `programs/stop-during-restart-is-lost`. The row's other two scripts, about a pause during the first announce and about rtorrent, already passed on protocol 4.

**How it showed.** A torrent was removed from qBittorrent during the three seconds of a restart. Other members found it there for the rest of its 40 minutes.

**Cause.** libtorrent does not repeat a stop that has failed, and the node took up its leases without asking.

**Fix.** Half a minute after a start, the tracker shakes hands for each of libtorrent's leases that has not been announced since. It ends one only if
the client says outright that it does not know the hash, or has paused the torrent. [A mere refusal proves nothing](x-restart-withdraws-busiest-seed.md). A client that is not listening, or takes no handshake, keeps its leases.
An announce that comes during the check has a later place, and stands.

**Cost.** One handshake for each such torrent at each start, one at a time. A client that is still loading after half a minute has those torrents withdrawn until it announces them.

**What is left.** A torrent stays published if the client has uTP off, or runs no other torrent, since it then gives no reason. Other clients are not asked.

**Tests.** `TestATorrentThatIsRemovedWhileTheNodeRestartsIsWithdrawn`.
