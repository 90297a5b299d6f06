# P2: a store did not say whose it was

**Found by** a tester of the operator's tools.

**How it showed.** With `identity.toml` removed, the new peer called the old one's records saved and published nothing. With another community's link it returned records that were signed for the first.

**Cause.** Only `identity.toml` was compared with the network, and nothing with the identity.

**Fix.** The store names its network and its peer, under the key `whose`. In a store of an earlier release, the peer's own records show both. Another network's store is refused, before an identity is minted or the network file replaced.
A new identity keeps the offers that were renewed or still owed, as unsaved. It drops the other's records, withdrawals and lists, which are of another zone.

**Tests.** `TestANewIdentityMakesTheOffersOfAnOldStoreItself` and `TestAnotherNetworksStoreIsRefused` in `internal/dht`, each with and without the new key.

**Cost.** One new key on the disk, which earlier releases ignore. The old identity's records stay findable until they expire, since only its secret could withdraw them.
