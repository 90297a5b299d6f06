# Y3: an older IPNS record replaced its renewal, and a refused name looked published

**Found by** a model that tested the gateways.

**How it showed.** A copy with the same sequence number and an earlier end took the place of its renewal, and the name lapsed early. Kubo said "Published" for names that the node had refused, and the status said nothing.

**Cause.** The table compared only sequence numbers, where readers also compare ends. A record that lost to another node's got its lease before the lookup that refused it. No refusal of a name was noted, and Kubo ignores its router's answer.

**Fix.** The router ranks records as readers do, and looks the name up before it takes the lease. Each refusal is noted with the name. A record that is not valid gets 400, as Routing V1 says.

**Cost.** A publish takes one lookup longer, since the two no longer run together.

**Test.** `TestANameThatReadersWouldNotGetIsRefusedAndTheStatusSaysSo` in `ipfs`.
