# New: a hot key's lookups failed among 20% liars

**Found by** two models that checked histories on real processes, as a lead.

**How it showed.** Among 165 members and 42 liars of mixed behaviour, 4% to 99% of a hot key's lookups succeeded within 5 s. Its holders were at their upload caps.

**Cause.** A few caches that list decoys, or say that they have more, give a short first page a cursor. In simulation that befell a quarter of the pages. A call follows such a cursor by itself, which the simulator does not. Later pages are seldom cached, so those readers all went to the holders.

**Fix.** If most caches have no more, and only owners of the fringe were passed over, the page is returned as unsure. It keeps its cursor, and the call does not follow that. In one run of `hot-key-fails-among-liars.py`, all 4,190 lookups of the key then succeeded within 5 s.

**Cost.** An owner whom under a third of the caches list, and who could not be settled, is reached only by following the cursor. Callers who all do so still load the holders.

**Test.** `TestAFewCachesThatClaimMoreDoNotSendACallOnToTheHolders` in `cache`.
