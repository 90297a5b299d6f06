# A member behind a mapped port did not open IPv4 to a network that had only IPv6

**Found by** a model that tested the gateways, on real processes.

**How it showed.** Nine members had only IPv6. A tenth had a port mapped in IPv4 and never announced it, so a newcomer with only IPv4 could not join.

**Cause.** [An earlier fix](x-pioneer-in-a-vpn.md) asks which interface has the address, and none has the router's.

**Fix.** A `Mapping` says which of the machine's addresses the router forwards to, and the driver has that one judged.

**Test.** `TestAMappedAddressIsOnTheLinkThatItsRouterForwardsTo` in `driver`, and the script `mapped-port-no-longer-opens-ipv4.py`.
