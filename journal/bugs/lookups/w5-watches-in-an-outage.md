# W5: watches cost too much in an outage, and keep a needless cursor after it

**Found by** a model that tested the later fixes to watches and disks.

**How it showed.** With 13 of 24 members off, 100 watches of keys without providers cost 1.5 to 1.8 kB/s, against 0.3 at 664b5929. And 150 s after a partition, 49 of 50 watches still had a cursor, though no owner was missing.

**Cause.** Lookups that timed out were repeated outside the budget, both by the caller and at each probe. Pages with a cursor shared one poll in 100 s, even once lookups were whole again.

**Fix.** Both kinds of watch now wait in one queue (`watching/doubts.go`). One at a time looks again, at the budget's cost, and each that comes out of doubt lets two more look at once. A caller's own pauses grow eightfold, so they serve only for a passing failure.

**Cost.** After an outage, the first of many watches may look again only after 100 s.

**Tests.** `TestWatchesOfKeysWithoutRecordsCostUnderAKilobyteASecondWhileMostMembersAreOff` and `TestAllWatchesComeOutOfDoubtSoonAfterAnOutage`.
