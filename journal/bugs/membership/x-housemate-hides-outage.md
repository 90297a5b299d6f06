# A second node in the home hid an outage from a member

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With the home's line down for 100 seconds, a member stayed healthy, and afterwards served 40 outdated copies without catching up.

**Cause.** The other node, met by mDNS, kept answering and asking, and any peer counted as a sign of being online.

**Fix.** Only peers at addresses that the network allows do.

**Test.** `TestANodeInTheSameHomeDoesNotHideAnOutage` in `internal/dht` failed before.

**Cost.** None. In a private network the LAN is part of the network, and its peers still count.

A tester of this fix showed that in IPv6 the other node still counted, since a home's machines have public addresses there. Now nobody counts who is in one of the node's own /64s or at its own public IPv4 address,
unless most of the members are: such a community needs no line. `TestANodeInTheSameHomeDoesNotHideAnOutageInIPv6` failed before. A housemate in another /64 of the same home still counts, since nothing tells it from a neighbour.

That caused a new bug, which the next tester showed: nine members on one server took themselves for offline when the nine others were switched off, and their lookups timed out. Enough members to save a record now count as a community too.
`TestEnoughMembersToSaveARecordNeedNobodyOutsideTheirHome` failed before. Fewer than eight behind one line still cannot tell that from an outage, [like a last member](../lookups/r6-cut-off-member.md), until somebody outside calls on them.
