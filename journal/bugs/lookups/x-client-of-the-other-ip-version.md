# X: a reader with only IPv6 got old versions, or nothing, from a community that has IPv4

**Found by** a model that checked clients' histories, on real processes. It took no fault and no liar.

**How it showed.** Three of 83 members had both versions, and the rest IPv4. For a key whose home had none of the three, a client with only IPv6 timed out, or got a copy from when the network was small.

**Cause.** A reader asked nobody through a bridge if one stood within 96 members of the key, since it took that bridge to hold the key. But a bridge holds so far only where some member has only the reader's version, and clients do not count.

**Fix.** A reader relies on a bridge beyond the home only if such a member is near (`routing/divide.go`). A record that a bridge fetches counts as evidence, like one from any other relay. A far copy does not count while the bridges are busy.

**Cost.** Such a lookup sends four more requests. It still times out for a key without records, since a relay does not pass on who is a replica.

**Test.** `TestAClientOfAVersionThatNoMemberHasAloneGetsTheNewestRecords` in `internal/dht`.
