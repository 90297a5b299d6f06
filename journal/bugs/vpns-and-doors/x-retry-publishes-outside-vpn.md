# A queued lease could be published after its VPN had dropped

**Found by** a tester of the gateways' fixes, by reading.

**How it showed.** Only in a test. For up to 15 s after a VPN dropped, a queued publish could give the home address for a client that was bound to the VPN.

**Cause.** Only the sweep compared the client's interface with the node's way out.

**Fix.** Each publish for a lease does so too.

**What is left.** A record that also has an offer by hand follows the node's address by itself, so it may have the client's port until the sweep.

**Tests.** `TestALeaseThatHasLostItsVPNIsNotPublishedBeforeTheSweep` in `lease`.

**Cost.** A look at the routes for each publish of a bound client.
