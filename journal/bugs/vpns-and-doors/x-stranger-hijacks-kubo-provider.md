# One member could take an honest Kubo's place

**Found by** a tester of the clients.

**How it showed.** A stranger provided a CID at its own HTTPS server, under the honest Kubo's peer ID. The reader's Kubo forgot that peer's other addresses, and could fetch nothing from it.

**Cause.** The router believed a `/p2p/` ending on any transport, because libp2p checks the ID when it connects. HTTP does not.

**Fix.** An HTTP address is given only under its owner's own ID. Nobody may add to the entry of a node that has a record in the same answer.

**Test.** `TestAStrangerCannotTakeAProvidersPlace`.

**Cost.** A Kubo's own HTTP gateway is listed under its node's ID.
