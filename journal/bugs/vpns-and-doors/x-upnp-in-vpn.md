# A home address that Kubo has from its router is published inside a VPN

**Found by** a model that tested the gateways, from the code.

**How it showed.** On a fake machine that is wholly in a VPN, a provide names the home's public IPv4 address, as Kubo may if it can still reach the router by UPnP. The record has that address. No real Kubo or router was tried.

**Cause.** In a VPN the node [replaces the machine's own addresses](x-kubo-names-homes-ipv6.md). It also replaces [those at which it has itself been](x-forced-round-shows-home.md). A node that has run only in the VPN since the home got its address does not know that one, and keeps it, like that of a server which the user has told Kubo to announce.

**Fix.** None has been tried, and the bug is open as `upnp-in-vpn`. Replacing every public address in a VPN would also take away those that the user has chosen.

**Tests.** `TestAKuboThatNamesTheHomeFromInsideAVPNIsNotPublishedAsItIs` in `egress` and `TestAHomeAddressThatKuboHasFromItsRouterIsNotPublishedInAVPN` in `ipfs` are expected to fail. A fix in either package would do.
