# A client in a VPN that had hung up had the home address published

**Found by** a tester of the clients, with a real Kubo and aria2. For Kubo, ed96d02 had caused it.

**How it showed.** The node was paused while a client in a VPN called and gave up. It then read the call, and published the home address for a client that it refuses otherwise.

**Cause.** The system says nothing of a socket that has been closed. The checks took that for a system which never says, and let the caller pass.

**Fix.** A caller on this machine that has hung up starts no lease. Kubo's other leases are carried, as after any failed call.

**Test.** `TestACallerThatHasHungUpDoesNotPassTheCheck` in `door` failed before.

**Cost.** A file whose call Kubo gave up before the node had read it waits for Kubo's next round.
