# A qBittorrent that starts without a link is withheld until its next announce

**Found by** a model that tested the clients, on real processes.

**How it shows.** qBittorrent starts while `eth0` is down, and announces by loopback. 90 s after the link is back, its torrent is still not found. It is found at its next announce, which came 298 s after the link.

**Cause.** It listens only on loopback at the time, as a client behind a proxy does. A lease goes by the sockets of the call that made it.

**Still open.** No cure was run. To read the sockets again would publish a lease on evidence that may be another program's.

**Test.** `TestAClientThatAnnouncedBeforeItHadALinkIsPublishedOnceItHasOne` in `egress` is expected to fail.
