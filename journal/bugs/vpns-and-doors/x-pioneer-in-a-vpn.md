# A member in a VPN announced its home's IPv6 address

**Found by** a model that tested the clients, on real processes.

**How it showed.** The VPN carried IPv4, forwarded the node's port and shut off IPv6. Within seconds every member was given the home's IPv6 address, and Transmission was withheld as `half-covered`. A node that entered such a VPN also kept that address, if only one other member had IPv6.

**Cause.** Where under 8 members have an IP version, `pioneer` announces the machine's own address in it without proof. It took that of any interface.

**Fix.** It takes only one on the interface by which the other version goes out, and only once a peer has answered by that. A silent address is given up when the other version moves to another interface.

**Cost.** A pioneer begins one poll later. A machine whose versions go out by different interfaces, as with a 6in4 tunnel, has an address in the rare one only while some member answers it there.

**Not covered.** A VPN by IPsec that adds its address to the home's own interface looked like no VPN to this test. That was [fixed later](x-pioneer-in-ipsec.md).

**Tests.** `TestAPioneerTellsOfNoAddressBesideTheWayByWhichItGoesOut` and `TestAPioneerTellsOfNoAddressWhileItsVPNIsDownBehindAKillSwitch` in `nat` failed before. So did the tester's script in its three forms, which now pass.
