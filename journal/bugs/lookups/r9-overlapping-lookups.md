# R9: a lookup that overlapped an update and a second lookup left the owner out

**Found by** a tester of records, on real processes.

**How it showed.** A node's first lookup of a key answered 200 with one of two owners and no cursor, if the other had just updated and a second lookup on that node had seen it.

**Cause.** The second lookup's mark ruled out the version that the first one had. A record was remembered for lookups in progress only if it replaced a mark, and this was the owner's first.

**Fix.** `Marks` counts the readings of each key that are in progress, and remembers the record of a first mark too while there is another.
The same omission had a second way in: a reader that had seen an update, and then heard only a few holders who had missed it, left that owner out of a settled page. Without a quorum it now gives the other owners, and a cursor that times out at that one.

**Tests.** `TestALookupThatOverlapsAnUpdateAndASecondLookupKeepsTheOwner` and `TestAFewStaleHoldersDoNotMakeAPageWithoutAnOwnerThatWasSeen` in `internal/dht/query`.

**Cost.** Overlapping lookups use more of the 4,096 records that are remembered for 10 s.
