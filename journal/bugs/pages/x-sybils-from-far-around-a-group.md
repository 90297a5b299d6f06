# A reader took Sybils from far around a group of caches for a quorum of it

**Found by** the simulator, in `hot-flux` at full size (seed 62, 8f6b9cd).

**How it showed.** One `stale` in 53,880 lookups, by a peer that had joined under three minutes before. Its whole page was the Sybils', and it had asked no lister. The three stale answers of [an earlier run](r5-caches-vouch.md) were alike.

**Cause.** A list that is of age can still have only Sybils in one part, until gossip mends that. They are too sparse to make a quorum within a home's reach, and the last phase asks new listers before it reaches further.
A group of caches has no last phase, but its retries used the same longer reach. So the nearest 24 Sybils, from five times as far, settled the lookup after one retry.

This was read from the lookup's time and packets, and then forced. The run did not keep that lookup's steps.

**Fix.** A lookup among caches keeps its first reach. Without a quorum there, the reader goes to another group or to the home.

**Test.** `TestSybilsFromFarAroundAGroupOfCachesAreNoQuorumOfIt` in `internal/dht/lookup`. The same seed then had no violation, though any change rolls other dice.

**Cost.** A group of which most members are dead fails where those further out might have answered.
