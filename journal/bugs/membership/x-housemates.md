# Two members in one home voted each other to a private address

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Behind a router with NAT loopback, both took 192.168.1.1 for their public address, published it, and stopped serving. A community of three was then down.

**Cause.** A vote was checked for where it came from, and not for the address that it reported.

**Fix.** An address that the network's rules do not allow is no vote, and no sign that the standing one is abandoned.

**Test.** `TestMembersWhoSeeAPeerAtAPrivateAddressDoNotMoveItThere` in `internal/dht`.

**Cost.** None.
