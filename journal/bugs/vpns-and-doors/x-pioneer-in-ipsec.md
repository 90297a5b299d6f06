# A member in a VPN by IPsec announced its home's IPv6 address

**Found by** a model that tested the gateways, on real processes.

**How it showed.** The VPN's address was a /32 on `eth0`. Members were given the home's IPv6 address, Transmission was published at it, and a lone founder's link named it.

**Cause.** `SharesLink` and `IsBypassed` compared interfaces alone.

**Fix.** A private /32 beside another IPv4 address counts as an interface of its own, as it does for the gate.

**Cost.** A machine without a VPN that goes out from such an address is treated as if it were in one. It announces no unproven IPv6 address, and as a lone founder it must be given its host.

**Not covered.** Whether the port mapper asks the home's router in such a VPN was not run. Nor was it traced why the gate let Transmission through with no route in IPv6.

**Test.** `TestNoLeaks`, "a founder invites from IPsec", and the script `ipsec-member-publishes-home-ipv6.py`. Both have IPsec's addresses and routes, and no cipher.
