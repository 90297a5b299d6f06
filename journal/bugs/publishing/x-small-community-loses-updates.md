# Under 8 members, an owner did not offer again what its holders had lost

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A community's only reachable member was restored from a backup, or lost its store. Readers got an old address, a withdrawn record and "not found", though the owner ran throughout.

**Cause.** An owner [checks on its holders](p12-update-outlived-by-older-copy.md#holders-who-come-back-on-old-disks) only for versions that are saved, and under 8 members none is.

**Fix.** It does so for those that it has called findable too. There it also watches new keys, since one disk may be all the copies. If one is lost, it offers all that it has again.

**Test.** `TestAnOwnerOffersAgainWhatTheFewMembersOfASmallCommunityHaveLost` in `internal/dht` failed before.

**Cost.** About 60 B/s for each node of such a community, and up to 250 B/s after many updates.
