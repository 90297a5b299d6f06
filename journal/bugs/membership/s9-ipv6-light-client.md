# S9: a light client with only IPv6 times out where most members have only IPv4 (open)

**Found by** a model that checked histories of real nodes.

**How it showed.** With 20 of 70 members in both IP versions, all 16 lookups timed out, while a node beside the client found the keys.

**Cause.** By reading, the client holds the members that it can ask against the size of the whole network.

**Fix.** None has been tried. Trusting a voucher's list would end the time-outs. But a light client asks no bridge, so it could then be given old versions instead.

**Cost.** None.

**Tests.** `TestALightClientWithOnlyIPv6FindsRecordsWhereFewMembersHaveIt` is expected to fail.
