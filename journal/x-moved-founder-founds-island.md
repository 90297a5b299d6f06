# A bootstrap node that was moved with only its identity founded a second network (partly fixed)

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A community's only bootstrap node was moved as the guide says, with `identity.toml` alone and a change of its DNS name. It and a newcomer said 404 for all saved keys for 10 minutes.

**Cause.** [A founder without its store](k5-founder-without-its-store.md) relies on being called within 6 s. The members called its old address, and [resolved its name](n3-moved-name.md) only every 10 minutes while any other peer answered.

**Fix.** A peer resolves the names every 30 s while a bootstrap peer that it has heard is silent. And a node that has an identity from before, no store and nobody to ask is unsure of all keys for 90 s, or until it lists another member.

**Test.** `TestAFounderThatIsMovedWithOnlyItsIdentityDoesNotDenySavedKeys` in `internal/driver` failed before. The tester's script passes.

**Cost.** One DNS query for each name in 30 s, for up to an hour after a bootstrap peer has stopped, and for good where one has become blocked. At a sole member that has lost its store, keys without records time out for 90 s.

**What is left.** The node cannot tell that it is not the first until a member calls. So it still says "not found" until then if a reachable newcomer comes first, or if name servers keep the old address for longer. Moving the whole folder avoids that, and the guide now says so.
`TestAFounderThatHasMovedWithoutItsStoreDoesNotMisleadANewcomer` in `internal/dht` is expected to fail.
