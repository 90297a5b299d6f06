# A neighbour makes a home "unreachable", and light clients time out on a LAN (open)

**Found by** models that tested routers and the operator's tools on real nodes: `reaching/neighbour-makes-home-unreachable` and `tending/lan-light-client-times-out`.

**Causes.** A carrier's NAT can keep port 7500 for only one home, and any other port is taken for a router that changes all. A network file that is made private by hand keeps its subnet limit of 4, which is too few holders for a light client.

**Not fixed,** and not tried. Calling every steady port kept would be wrong for routers that map each port to a steady other one, so the first needs a test from a second socket. For the second, set `subnet_limit = 0`.

**Tests.** `TestAPortThatANeighbourHasTakenIsNoRouterThatChangesPorts` and `TestALightClientSettlesOnALANWhoseNetworkFileKeepsItsSubnetLimit` are expected to fail.
