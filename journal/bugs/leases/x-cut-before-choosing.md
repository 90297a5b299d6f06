# The tracker and the router cut their answers before choosing what a program can use

**Found by** a tester of the gateways, by reading.

**How it showed.** In a swarm of 50 or more the tracker gave only IPv4 addresses, even on a machine that has only IPv6. The router left a provider out if `filter-addrs` matched none of its first 8 addresses.

**Cause.** Both applied their limit first. Every owner's first address comes before anyone's second, and owners name IPv4 first.

**Fix.** The tracker puts addresses in an IP version that the node lacks at the back. The router filters, and then cuts.

**Test.** `TestAClientWithoutIPv4GetsPeersInALargeSwarm` in `tracker` and `TestAFilterSeesAllOfAnOwnersAddresses` in `ipfs` failed before.

**Cost.** None.
