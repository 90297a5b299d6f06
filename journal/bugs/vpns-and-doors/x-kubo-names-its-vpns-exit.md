# The home address was published for a Kubo that named its VPN's public address

**Found by** two testers, of the clients and of the fixes to the gateways, with a real Kubo.

**How it showed.** Kubo listened only in a VPN, and announced the port that the VPN forwards. A node outside the VPN did not refuse it, and published the home address beside the VPN's. A node inside followed to the home address when the VPN dropped.

**Cause.** The check went by the addresses that Kubo names. One that is on no interface let the whole call pass, and had no socket that would say which interface to watch.

**Fix.** The check goes by Kubo's sockets. If some are at addresses that it names, the other names are passed over. If none is, the node looks at where the calling process listens.

**Test.** "Kubo in a VPN names its exit" and "Kubo announces its VPN's exit" in `TestClients` failed before.

**Cost.** Only on Linux. This refused too much at first, [which was mended](x-kubo-refused-for-another-socket.md).

**What is left.** Where the key is also provided by hand and the node is restarted outside the VPN, one version with the home address can still reach the holders, and is replaced within a second. The node renews such an offer by itself, and the table waits for the holders' word before it changes one, since the folder may be a backup. By the code, a running node can do the same in the 15 s before the table next looks. No fix was tried. `TestANodeThatRestartsOutsideItsVPNRenewsNoBoundLease` in `lease` is expected to fail.
