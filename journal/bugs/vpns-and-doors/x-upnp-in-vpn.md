# A home address that Kubo has from its router is published inside a VPN

**Found by** a model that tested the gateways, from the code.

**How it showed.** On a fake machine that is wholly in a VPN, a provide names the home's public IPv4 address, as Kubo may if it can still reach the router by UPnP. The record has that address. No real Kubo or router was tried.

**Cause.** In a VPN the node [replaces the machine's own addresses](x-kubo-names-homes-ipv6.md). It also replaces [those at which it has itself been](x-forced-round-shows-home.md). A node that has run only in the VPN since the home got its address does not know that one, and keeps it, like that of a server which the user has told Kubo to announce.

**Fix.** In a VPN, every public IP that a program names is replaced by the node's, and names under `libp2p.direct`, which spell one out, are left out. A lease that got such an address outside the VPN is withheld inside it. The list of the node's earlier addresses is gone. Testers had meanwhile shown two more gaps in that list on real processes: a node without programs noted nothing, and one that had just started knew no address. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** A user in a VPN who announces another server must give its DNS name.

**Test.** `TestAHomeAddressThatKuboHasFromItsRouterIsNotPublishedInAVPN` in `ipfs`, and `TestALeaseWithAnAddressThatMayBeTheHomesIsNotPublishedInAVPN` in `egress`.
