# Addresses

These were the rules in full at 1b7f746a. [The design page](../../docs/design/addresses.md) is the one that is kept up to date.

*Invariant: a minority of liars can neither move a peer's address, nor make it a member if strangers cannot reach it.*

A peer's address is what most of the members whom it polls say that they see, leaving out known liars. Liars may be most of a member's neighbours, so before a member of a large network gives up its address, it asks homes at random points too, and they must agree. To learn whether strangers can reach it, it asks that a member whom it has never contacted send it a datagram, a *knock*. A liar can withhold that, but not fake it. Only then does the peer announce itself. It does not step down for want of knocks while the network is [depleted](clocks.md). Every peer shows that it is [online](online.md) by heartbeats.

All this goes for each IP version apart, and IPv4 is preferred. When 8 polls in a row go unanswered in one version while the other is answered, the other is preferred, and after 24 the address in the silent one is given up. One reply undoes either.

Where fewer than 8 members have a version, their silence may mean that they have all lost it, and the peer may be the last who can serve those who have no other. So it asks the silent member in the other version. Every datagram says whether both versions work for its sender, and the address is given up only if that member says so. Liars gain nothing by this, since 8 of their IDs would make the version seem common anyway. If only two members have the version, neither can tell whose fault it is, and both keep their addresses.

There is also nobody to confirm an address in so rare a version, so a member announces its machine's own without proof. It does so only if peers answer it in the other version by the same interface,
since a VPN that carries only IPv4 leaves the home's IPv6 address on the machine. An address in which nobody answers is given up once the other version goes out by another interface.
IPsec's virtual address counts as an interface of its own.
A mapped address is judged by the one that the router forwards to.

A bootstrap peer's name is looked up again every 30 s while no peer answers or that peer is silent, and otherwise every 10 minutes.
Of the peers that it knew, one that restarts calls only on the members, since the clients' NATs would not let it in.
