# A relay at the home's address is published inside a VPN

**Found by** a model that tested the gateways, from the code.

**How it shows.** In a unit test, a provide inside a VPN names a circuit through the home's address, and the lease keeps it. No real Kubo was run.

**Cause.** `endpoints` skips circuits, so `othersIn` neither replaces their addresses nor tells the gate of them.

**Still open.** No cure was run. To drop all circuits in a VPN would cut off a Kubo that only relays lead to. A cure needs the gate to say which addresses were the home's, and a node that has only run in the VPN does not know.

**Test.** `TestARelayAtTheHomesAddressIsNotPublishedInAVPN` in `ipfs` is expected to fail.
