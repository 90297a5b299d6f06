# R3: 404 for a key with live providers, when its first page was dead

**Found by** three testers, of records, of histories and of liars, on real processes.

**How it showed.** With `limit=1`, a key with a dozen live providers was "not found" while its oldest record had expired by the reader's clock and not by the holders'. One liar could keep that up by showing readers withdrawals of its own records.

**Cause.** A dead owner takes no place on a first page, and a page with no place filled lost its cursor, although every holder had said that there was more.

**Fix.** `tally.result` gives a first page a cursor whenever a holder has more, or an owner was left out because it was not settled. `Node.Find` reads on from there.

**Test.** `TestAFirstPageOfDeadOwnersLeadsOnToTheLive` in `internal/dht/query`.

**Cost.** Such a lookup reads a second page. A liar can cause that for an absent key, by showing one dead record and saying that it has more.
