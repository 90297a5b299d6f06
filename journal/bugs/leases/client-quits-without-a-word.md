# The torrents of a client that had quit stayed published

**Found by** a model that traced [the returning seeder](bt5-rtorrent-and-returning-seeders.md).

**How it showed.** After a client was killed, or Transmission had quit, others were given its address for up to 40 minutes.

**Cause.** No stop is sent, and the node did not look.

**Fix.** Every 30 s the node connects once to each client that has shaken hands on loopback. If that is refused, it [reviews](../../reviews.md) the client's leases. A library's seeds stay for five minutes more, as after any other quit.

**What failed.** The first version did so at any address, and ended the leases of a qBittorrent whose VPN had dropped. So a client that is bound to an interface, or is on another machine, still has its records run out.

**Tests.** `TestTheTorrentsOfAClientThatQuitsWithoutAWordAreWithdrawn`.
