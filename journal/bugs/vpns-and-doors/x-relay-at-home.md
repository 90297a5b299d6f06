# A relay at the home's address is published inside a VPN

**Found by** a model that tested the gateways, from the code.

**How it showed.** A real Kubo in a VPN had a static relay on a second machine of its home. Readers got a circuit through the home's address.

**Cause.** `endpoints` skips circuits, so `othersIn` neither replaced their addresses nor told the gate of them.

**Fix.** A node that has only run in the VPN does not know the home's address, so every relay may be there. In a VPN a circuit is left out, as a name under `libp2p.direct` is, and a lease that has one from
outside is withheld. Relays that the node has drawn for that Kubo stay. The household's own may be among those, but no more often than for any other member.

**Cost.** In a VPN, a program cannot be reached through other relays by its record. An attached Kubo still has its own ports and introductions. One that is not attached and names only relays gets a record with its peer ID alone.

**Tests.** `TestARelayAtTheHomesAddressIsNotPublishedInAVPN` in `ipfs` and "Kubo has a relay at home" in `TestNoLeaks` failed before.
