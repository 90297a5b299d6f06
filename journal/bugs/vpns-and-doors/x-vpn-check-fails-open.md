# While the home link was down, the tracker accepted a client in a VPN

**Found by** a tester of the clients.

**How it showed.** The home address was published for it when the link came back.

**Cause.** With no route the check was skipped, and the lease was tried until it succeeded.

**Fix.** No way out is no longer taken for the same way out. A bound client's lease also ends when the node goes out by another interface ([G5](g5-vpns-and-private-torrents.md)).

**Test.** "every door checks the way out" in `interop`, and `TestALeaseEndsWhenTheNodeLeavesItsClientsVPN`.

**Cost.** A bound client that announces while the machine has no route may be refused until its next announce.
