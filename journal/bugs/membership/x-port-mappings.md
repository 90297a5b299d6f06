# A port stayed mapped after a stop, and an old mapping shut the node out

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After one failed check of the router, or on SIGHUP, a stop left the mapping behind. After a new LAN address the node got another outer port, at which no peer sees it, and kept asking for that one.

**Cause.** A failed check forgot the router that held the mapping. The outer port that had last been granted was the one asked for from then on.

**Fix.** The last mapping is remembered until it is removed, which is also tried when the LAN address changes. NAT-PMP always suggests the node's own port, and UPnP takes it back once it is free. SIGHUP stops the node cleanly, unless it is ignored.

**Test.** `TestTheOwnPortIsTakenBackAndAMappingRemovedThoughTheLastCheckFailed` in `internal/host/portmap`. The part for UPnP was tried only on real processes, against miniupnpd.

**Cost.** A router that lets only the old address remove its mapping keeps the node a client until that lease ends, within an hour.
