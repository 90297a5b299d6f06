# Pulling a cable withdrew qBittorrent's torrents

**Found by** a tester of the gateways' fixes.

**How it showed.** A laptop had a cable and Wi-Fi, and no VPN. When the cable was pulled, the torrents of a qBittorrent that was bound to no interface were withdrawn until its next announce.

**Cause.** A lease ends when the node leaves the interface that its client is bound to, as when a VPN drops. libtorrent announces from each interface's own address, and so always seemed bound.

**Fix.** A client that also listens on loopback, in the same IP version, is bound to nothing, and its lease follows the node.

**Tests.** `TestAClientThatListensEverywhereIsTiedToNoInterface` in `door`.

**Cost.** If a VPN drops, the record of an unbound client follows the node to the home address, where that client then is too. Only Linux shows where a client listens, and only for the port that it announces.
