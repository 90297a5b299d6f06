# A bootstrap node that was moved with only its identity founded a second network (partly fixed)

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A community's only bootstrap node was moved as the guide says, with `identity.toml` alone and a change of its DNS name. It and a newcomer said 404 for all saved keys for 10 minutes.

**Cause.** [A founder without its store](k5-founder-without-its-store.md) relies on being called within 6 s. The members called its old address, and [resolved its name](n3-moved-name.md) only every 10 minutes while any other peer answered.

**Fix.** A peer resolves the names every 30 s while a bootstrap peer that it has heard is silent. And a node that has an identity from before, no store and nobody to ask is unsure of all keys for 90 s, or until it lists another member.

**Test.** `TestAFounderThatIsMovedWithOnlyItsIdentityDoesNotDenySavedKeys` in `internal/driver` failed before. The tester's script passes.

**Cost.** One DNS query for each name in 30 s, for up to an hour after a bootstrap peer has stopped, and for good where one has become blocked. At a sole member that has lost its store, keys without records time out for 90 s.

**Second fix.** That still gave "not found" if a reachable newcomer came first, or if name servers kept the old address for over 90 s. The two see what the first members of a new community do, but for one thing:
the founder has no store, and yet the network file names it. So it has had a community before. It is now unsure of all keys for 10 minutes, across restarts, until it is given a record from before or lists 8 members (`replication/founder.go`).
Newcomers would outvote it, so among fewer than 8 members a reader goes by one founder that is unsure. Founders are trusted anyway, and nobody else gains a say.

`TestAFounderThatHasMovedWithoutItsStoreDoesNotMisleadANewcomer` in `internal/dht` failed before. It now has the network file name the founder, as the tester's did. The tester's script also passes if the members' name server is two minutes late.

That costs up to 10 minutes in which keys without records time out, if such a founder's community is really gone or has no records, or if a new one begins with a founder whose store was deleted. The store has one more entry, which earlier releases ignore.
A tester of the operator's tools saw the same where the founder is the only node that strangers reach, though the others had offered their old records again. That is meant. An owner brings only its own records,
so its Store does not show that no holder is still to come with the rest. And any stranger could end the doubt with a backdated one.

**What is left.** It still says "not found" if no member has followed its name in 10 minutes, or if only links name it. In that case it is just like the founder of a new community whose identity was minted beforehand.
Moving the whole folder avoids both, as the guide says. `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` is expected to fail.
