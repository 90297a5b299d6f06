# The round that the node asks of Kubo in a VPN published the home's addresses

**Found by** a model that tested the gateways, on real processes.

**How it showed.** Kubo had shared a file at home, and the whole machine entered a VPN. Within a minute the file's record had the VPN's address beside the home's IPv6 address, or beside its IPv4 address if Kubo named that.

**Cause.** Kubo did not yet name the tunnel, so its call looked like one made without a link, and got the addresses of its last lease as they were. And the home's IPv4 address was no longer the node's, nor on any interface, so it passed for a server's.

**Fix.** The last lease's addresses are not used if any of them would now be replaced. The node remembers the last 16 addresses at which it has published programs outside a tunnel, and replaces those in a VPN.

**Cost.** `programs.json` has those addresses. [One that the node has never had](x-upnp-in-vpn.md) is still published, and a libp2p host in the node's own process has no such memory.

**Tests.** `TestARoundInAVPNBringsBackNoAddressOfTheHomes` in `ipfs`, and `TestTheHomesAddressIsRememberedInAVPN` in `egress`.
