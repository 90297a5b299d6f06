# A VPN that left out the reserved ranges was not seen

**Found by** a model that tested the gateways, on real processes.

**How it showed.** After such a VPN had dropped, a torrent was published at the home's address. While it was up, a member announced the home's IPv6 address, and a founder's link named the port that the home's router had mapped.

**Cause.** The gate, the node and the port mapper took the route to 192.0.2.1 for the route to the internet.

**Fix.** They look up the route to an ordinary address, `udp.Anywhere`, and send nothing there. The mapper maps no port where the two routes have different gateways.

**Cost.** In such a VPN no port is mapped, not even at the VPN's gateway.

**Not covered.** One address still stands for all, so a VPN that leaves out 192.0.43.1 is not seen. In IPv6 the address is still the reserved `2001:db8::1`. Neither was run.

**Test.** `TestNoLeaks`, "a VPN without reserved ranges". Only the script `vpn-founders-link-names-mapped-home.py` covers the mapper.
