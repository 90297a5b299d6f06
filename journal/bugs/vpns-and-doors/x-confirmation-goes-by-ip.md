# A container's confirmation went with its IP address

**Found by** a model that tested the clients.

**How it showed.** A Kubo in a VPN was published once it got the bridge address of another that had been confirmed. A confirmed Kubo that got a new address lost all its records.

**Cause.** A confirmation went by the program's name, which has the caller's IP in it.

**Fix.** That of an IPFS program goes by its peer ID, which signs each provide. Earlier confirmations pass to the peers that have leases at the upgrade.

**Cost.** A Kubo with a new key must be confirmed again. A BitTorrent client has no lasting ID, and still goes by its name.

**Test.** `TestAConfirmationStaysWithItsKuboWhenContainersSwapAddresses` in `egress`.
