# A VPN that left out the reserved ranges was not seen

**Found by** a model that tested the gateways, on real processes.

**How it showed.** After such a VPN had dropped, a torrent was published at the home's address. While it was up, a member announced the home's IPv6 address, and a founder's link named the port that the home's router had mapped.

**Cause.** The gate, the node and the port mapper took the route to 192.0.2.1 for the route to the internet.

**Fix.** They look up the route to an ordinary address, `udp.Anywhere`, and send nothing there. At first the mapper compared the gateways of both routes. A model that tested the fix found that two load-balanced links then often got no mapping, so it now looks up only the one.

**Not covered.** One address still stands for all, so a VPN that leaves out 192.0.43.1 is not seen. In IPv6 the address is still the reserved `2001:db8::1`. Neither was run.

**Test.** `TestNoLeaks`, "a VPN without reserved ranges". Only the script [`routers/port_mapping`](../../../lab/scripts/routers/port_mapping.py) covers the mapper.
