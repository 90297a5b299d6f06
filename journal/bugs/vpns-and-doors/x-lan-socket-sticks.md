# After one drop of its VPN, a Kubo with a socket on the LAN was followed home at the next

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the fix for that socket](x-kubos-other-socket-follows-home.md).

**How it showed.** Kubo added a file while its VPN was down. All that it added after the VPN had come back was published at the home address at the next drop.

**Cause.** A call during the drop did not go by the last lease's socket, and named the one on the LAN. That then counted for good.

**Fix.** Every call goes by the last lease's socket while that is open. The tester proposed this.

**Test.** "Kubo's VPN drops twice" in `TestClients` failed before.

**Cost.** None.
