# A founder's first link named the IPv6 address that its VPN hid

**Found by** a model that tested the clients, on real processes.

**How it showed.** In a VPN that carried only IPv4, `invite` on a lone founder gave a link with nothing but the home's IPv6 address.

**Cause.** A node that nobody has seen goes by the addresses of all interfaces, as [a pioneer](x-pioneer-in-a-vpn.md) did.

**Fix.** An address is left out if the machine goes out by another interface. That does not apply in a private network, or with `--interface` or an address in `--listen`.

**Cost.** A lone founder whose public address is not on the interface of its default route must give `--host`.

**Not covered.** The address of a router that has mapped the port still goes into such a link. That was not run in a VPN.

**Test.** "a founder invites from a VPN" in `TestNoLeaks` failed before. So did the tester's script, which now passes.
