# W5: watches cost too much in an outage, and keep a needless cursor after it (open)

**Found by** a model that tested the later fixes to watches and disks.

**How it showed.** With 13 of 24 members off, 100 watches of keys without providers cost 1.5 to 1.8 kB/s, against 0.3 at 664b5929. And 150 s after a partition, 49 of 50 watches still had a cursor, though no owner was missing.

**Cause.** By reading, lookups that time out are repeated outside the budget, while pages with a cursor share one poll in 100 s.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `TestWatchesOfKeysWithoutRecordsCostUnderAKilobyteASecondWhileMostMembersAreOff` is expected to fail. The cursor has no test.
