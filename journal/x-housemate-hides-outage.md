# A second node in the home hid an outage from a member

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With the home's line down for 100 seconds, a member stayed healthy, and afterwards served 40 outdated copies without catching up.

**Cause.** The other node, met by mDNS, kept answering and asking, and any peer counted as a sign of being online.

**Fix.** Only peers at addresses that the network allows do.

**Test.** `TestANodeInTheSameHomeDoesNotHideAnOutage` in `internal/dht` failed before.

**Cost.** None. In a private network the LAN is part of the network, and its peers still count.

**Still open.** In IPv6 a home's machines have public addresses, so the other node still counts. A tester of this fix showed that. Leaving out the node's own /64 would mend it, but would cut off a community that lives in one, and was not tried.
`TestANodeInTheSameHomeDoesNotHideAnOutageInIPv6` is expected to fail.
