# U7: one bad sector in `held` blocked updates and copying, and stopped the next start

**Found by** a model that tested the fix for [U1](u1-read-error-taken-for-loss.md), on real processes. That fix caused it.

**How it showed.** In a community of eight, the keys in the sector could no longer be updated. Newcomers could not copy the rest from a last signer that had such a sector. And the node did not start again.

**Cause.** Every request that touched an unreadable key was refused, also a store that brought a newer version, and a pull for a whole span.

**Fix.** A verified copy of the same version or a newer one replaces one that cannot be read. A pull passes over the keys that cannot be read, unless none can.

**Cost.** An owner whose copy is replaced takes its place in the key's order from the neighbours again.

**The start.** After a failed read it goes through the file twice. If the same few sectors fail both times and the rest can be read, it goes on without them. A disk that is away for one stretch of time cannot look like that. The member does not know which keys it lacks, so it [counts as having forgotten records](x-damaged-member-stays-whole.md). The file is never deleted.

**`marks`.** A bad sector there stopped all writes at the next fold, for good. After 30 tries the file is now copied without it, and the page goes under a floor like a damaged one. So writes stop for half a minute, and the records of that page are hidden until they are renewed.

**What is left.** A key with two owners in bad sectors is refused until one of the records expires or the node restarts, since a request seldom brings both.

**Tests.** `TestAPullGetsPastABadSector` and `TestOnlyASignedVersionThatIsAsNewTakesThePlaceOfOneInABadSector` in `storage`. `TestAStartSurvivesABadSectorInTheVault`, `TestADiskThatIsAwayForAnyStretchHasNoBadSectors` and `TestABadSectorInTheArchiveStopsWritesOnlyForAWhile` in `internal/host/store`.
