# A member stayed a client after its router had restarted

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After several routers restarted with new addresses, one member did not serve for half an hour, although its port was mapped again within 30 s.

**Cause.** Another member's announcement had not got in meanwhile. That counted as strangers failing to reach an unproven address, after which acquaintances' knocks are not believed.

**Fix.** A new address gets the same minute of grace as a new verdict, and a change of the mapping clears the count.

**Test.** `TestAMemberWhosePortIsMappedAgainServesAgain` in `internal/dht`.

**Cost.** None.
