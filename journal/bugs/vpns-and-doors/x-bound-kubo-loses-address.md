# A Kubo that is bound to the LAN loses its address when the default route moves (open)

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the fix for a VPN that drops](x-kubos-vpn-drops.md).

**How it showed.** In a community on one LAN, Kubo's records lost their address when a VPN for the internet came up. So did those of a Kubo that was bound to two links, when the first went down.

**Cause.** A lease watches one interface, and drops the address whenever the node goes out by another.

**Fix.** In part. An address at which both Kubo is bound and the node is seen stays. The case of two links is open: a second socket may as well be on Docker's bridge, and the leak that the watch prevents is worse.

**Test.** "Kubo keeps its LAN" in `TestClients` failed before. "Kubo on two links" is expected to fail.

**Cost.** None.
