# A housemate's knock made a member of a laptop that no stranger could reach

**Found by** a model that tested homes and routers on real nodes: `reaching/housemate-opens-a-closed-node`.

**How it showed.** The laptop served within seconds, and its receipt was the eighth.

**Cause.** A knock from any public address was proof. In IPv6 a housemate has one, and is inside the firewall.

**Fix.** Nothing from the node's own IPv4 address or IPv6 /56 opens it, and nobody there is asked to knock. A community that mostly lives in one home is exempt, as it is when judging the line.
A verdict from that time ends once there are as many members outside, also if none of them has the IP version in which to test it.

**Cost.** Up to seven servers in one /56, beside as many members elsewhere, need one of those to have IPv6 in order to prove theirs.

**Test.** `TestAHousematesKnockOpensNobody`.
