# The home address was published for a Kubo in a VPN that also listened on loopback

**Found by** a tester of the clients, with a real Kubo.

**How it showed.** Its IPv4 address was the VPN's, and it had kept `/ip6/::`. Every member found the home's IPv4 address with its peer ID.

**Cause.** The router took a program that names loopback for one that listens everywhere, and did not check it.

**Fix.** Every program's addresses are checked, and those in IPv4 also by themselves.

**Test.** "Kubo in a VPN" in `TestClients` failed before.

**Cost.** While the link is down, a Kubo on a machine with other interfaces is refused and its leases are carried. A file that is added then waits for its next round.

A tester of this fix showed that it refused an ordinary Kubo for a minute after the link had come, since Kubo names its old addresses for that long, and a round in that minute was lost.
One that listens on all IPv4 addresses is now let in, whichever it names. "Kubo before the link" in `TestClients` shows that. Outside Linux the sign of it is that Kubo names 127.0.0.1.

The same tester found that [a VPN that drops](x-kubos-vpn-drops.md) got past the check.
