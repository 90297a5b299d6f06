# New: a walk through caches passed over saved owners

**Found by** a model that checked clients' histories, on real processes.

**How it showed.** A hot key had five live and four withdrawn owners, among 20% liars who replay. 49 of 180 walks with a limit of 1 ended without a cursor, after only two to four owners.

**Cause.** On a later page the dead keep their places, so a cache's fill can bring nothing live. The cache then serves an empty page and says that it has more. The reader took such a page to reach to the highest rank. One lying cache's live record then moved the cursor past all owners before it.

**Fix.** A cache's empty later page that has more reaches nowhere (`frontier` in `query/settle.go`). The reader then asks the holders.

**Cost.** Such a page is always read from the holders, as it was already where no cache lied.

**Test.** `TestAPageOfDeadVersionsDoesNotLetALyingCacheMoveTheCursor` in `cache`.
