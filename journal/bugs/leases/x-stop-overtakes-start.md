# After a hold-up, a client's stop and its announce took effect in the wrong order

**Found by** a tester of the clients, with qBittorrent, and a tester of the fixes to the gateways.

**How it showed.** The node was held up for 1.5 s, in which ten torrents were removed and added again. Up to six were then withdrawn while they seeded.

**Cause.** [Places were compared](../publishing/x-given-up-call-overtakes.md) only for a stop whose client had hung up. And a request on a connection that was kept open got its place only when it was handled.

**Fix.** Every stop ends only what came before it, also if that is handled after it. The tracker closes each connection after its reply.

**Test.** `TestTheLaterOfAStopAndAnAnnounceStandsWhicheverIsHandledFirst` in `tracker` failed before.

**Cost.** One connection for each announce and scrape. An announce on a connection that was first used for the API still has no sure place. No BitTorrent client does that.
