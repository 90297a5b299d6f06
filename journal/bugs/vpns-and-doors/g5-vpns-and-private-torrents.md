# G5: home addresses and private torrents were published

**Found by** testers of the gateways and of the clients.

**How it showed.** The home address was published for an aria2 whose user was routed into a VPN, for a bound Transmission that came by the API's port, and for any bound client while the home link was down. `attach` moved another node's torrents, private ones too.
It gave the tracker to a magnet link that turned out private, and `--undo` left it there, as it did a URL from `--tracker`. Addresses of DS-Lite, Teredo and the reserved block were passed on.

**Cause.** Only one listener checked the way out, only by the source address, and not at all without a route. `attach` took the default URL for its own, and could not tell what it had added from what a torrent came with.

**Fix.** `door.Caller.CheckWayOut` runs for every announce and for the router's provide. It compares the source address, and on Linux also where the client listens and how its user is routed. It refuses when in doubt, and a bound client's lease ends when the node goes out by another interface.
The tracker's answers name their node, and `attach` takes a URL for its own only on that word. A bare magnet link gets the URL with `unread=1`, under which it is published only until it has received something, and which a later `attach` replaces or removes. Three blocks were added to those that are not allowed.

**Tests.** In `interop`: "every door checks the way out", "two communities" and "the API on the LAN". `TestWhichTorrentsGetTheTracker`, `TestAMagnetLinkThatMayBePrivateIsNotPublishedAsASeed`, `TestALeaseEndsWhenTheNodeLeavesItsClientsVPN` and `TestAllows`.
No test has a Kubo in a VPN.

**Cost.** A few netlink calls for each announce. The Debian service no longer has `PrivateUsers`, which would hide the client's user. A bare magnet link needs `attach` again before it is published as a seed. A node that is not on the default port no longer replaces the default URL.
The protocol's allowed addresses are fewer.

**Still open.** Routing by firewall mark or control group cannot be seen without privileges, and nor can the way out of a client that has the token and is elsewhere. To refuse every client on a machine that has such rules
would also refuse those who run everything in WireGuard, which sets one. "a VPN by firewall mark" in `interop` shows it, and is expected to fail.

**Since fixed.** [One rule of evidence](../../evidence.md) has replaced this mechanism.
