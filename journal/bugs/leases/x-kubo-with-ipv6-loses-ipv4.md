# A Kubo in a home with IPv6 was not published in IPv4

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** Its records had only IPv6 addresses, so members without IPv6 could not fetch, although its port was forwarded.

**Cause.** Kubo names only its public addresses if it has any. The router put the public IPv4 address only in the place of one on the LAN.

**Fix.** If a program on this machine names public IPv6 addresses of the machine's and none in IPv4, and listens on all IPv4 addresses at one of those TCP ports, it is published at the same ports in IPv4 too.

**Test.** "Kubo with IPv6" in `TestClients` failed before.

**Cost.** That also holds if `Addresses.Announce` names only such addresses. Outside Linux the node cannot see where Kubo listens, and takes it that it does.
