# X: a light client finds nothing while half of a small community is off

This bug is open.

**Found by** a model that tested readers, on real processes. It needs no liar.

**How it shows.** With 6 of 12 members stopped, a node finds a record and a light client times out, until the silent have lapsed.

**Cause.** A light client has no list and makes no polls, so it cannot tell that the silent have been gone for long. It therefore needs a majority of the home.

**What might cure it.** No cure has been tried. The link's maker could say how many members answer it, which would change the protocol. To settle for fewer without that would give the liars' answer whenever honest members are late.

**Test.** `TestALightClientFindsARecordWhileHalfOfASmallCommunityIsOff` in `internal/dht` is expected to fail.
