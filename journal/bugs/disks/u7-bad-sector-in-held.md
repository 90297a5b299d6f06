# U7: one bad sector in `held` blocked updates and copying, and stops the next start

**Found by** a model that tested the fix for [U1](u1-read-error-taken-for-loss.md), on real processes. That fix caused it.

**How it showed.** In a community of eight, the keys in the sector could no longer be updated. Newcomers could not copy the rest from a last signer that had such a sector. And the node did not start again.

**Cause.** Every request that touched an unreadable key was refused, also a store that brought a newer version, and a pull for a whole span.

**Fix.** A verified copy of the same version or a newer one replaces one that cannot be read. A pull passes over the keys that cannot be read, unless none can.

**Cost.** An owner whose copy is replaced takes its place in the key's order from the neighbours again.

**Still open.** The start fails until the operator has renamed the file, as its message says. A start that went on would have to know which keys it lacks. A key with two owners in bad sectors is not mended either, since a request seldom brings both.

**Tests.** `TestAPullGetsPastABadSector` and `TestOnlyASignedVersionThatIsAsNewTakesThePlaceOfOneInABadSector` in `storage`. `TestAStartSurvivesABadSectorInTheVault` in `internal/host/store` is expected to fail.
