# The bootstrap line named an address at which the node could not be reached

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node that strangers reached only in IPv6 said "Reachable and serving", and its `bootstrap` line had its IPv4 address. Nobody could join by that line.

**Cause.** `Node.Contact` took the first address at which peers had seen the node, open or not. By the same mistake, a node behind a router that listened on one LAN address named that.

**Fix.** It names an address at which the node serves, if there is one.

**Test.** `TestAContactNamesAnAddressThatStrangersReach`, whose second and third cases the earlier rule gets wrong.

**Cost.** None is known. A link still names the maker at each of its addresses, since a newcomer tries them all.
