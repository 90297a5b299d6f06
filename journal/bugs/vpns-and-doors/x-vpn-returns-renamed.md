# Kubo's records stayed without addresses when its VPN came back under another name

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the fix for a VPN that drops](x-kubos-vpn-drops.md).

**How it showed.** The VPN came back as `tun1` with the address that it had had as `tun0`. Kubo's records had only its peer ID until its next round.

**Cause.** The node compared the names of interfaces.

**Fix.** It also accepts whichever interface now has the address at which Kubo is bound.

**Test.** "Kubo's VPN has another name" in `TestClients` failed before.

**Cost.** None.
