# A neighbour made a home "unreachable", and light clients timed out on a LAN

**Found by** models that tested routers and the operator's tools on real nodes: `reaching/neighbour-makes-home-unreachable` and `tending/lan-light-client-times-out`.

## The neighbour

**Cause.** A carrier's NAT can keep port 7500 for only one home, and any other port was taken for a router that changes all.

**Fix.** A client that everyone sees at one other port sends four knocks from ports that it draws, and asks the members where those came from. One port that comes back unchanged shows that the router keeps ports,
since a liar cannot guess one that was changed. Calling every steady port kept would have been wrong for the many NATs that map each port to a steady other one.

**Cost.** Behind such a NAT, a node sends four knocks and four probes every ten minutes. Every peer remembers the last eight knocks that it has had.

**Test.** `TestAPortThatANeighbourHasTakenIsNoRouterThatChangesPorts`.

## The LAN

**Cause.** A network file that is made private by hand keeps its subnet limit of 4, which is too few holders for a light client.

**Fix.** Lists, lookups and delegates no longer apply the limit to private addresses or to 100.64.0.0/10. Only a private network has members there.

**Cost.** A private network can no longer limit how many holders of one of its own /24s count. A public community that lives in one /24 is as it was.

**Test.** `TestALightClientSettlesOnALANWhoseNetworkFileKeepsItsSubnetLimit`.
