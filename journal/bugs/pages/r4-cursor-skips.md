# R4: one liar had the cursor skip owners

**Found by** a tester who wrote a lying peer, on real processes.

**How it showed.** A walk through a key's owners ended with an empty `next` and up to half of them missing.

**Cause.** The cursor was the rank of the last owner that had a place, whoever had not been settled before it. An owner whose record was dated ahead took no place, so a liar's record of a high rank came onto the page. And padding that a liar withdrew round by round let honest owners onto the page when no round was left to ask about them.

**Fix.** In `internal/dht/query/settle.go` a later page ends at the rank where most voters' pages end, and waits for every owner on it that is not settled. A page from caches ends before the first such owner instead.
An owner that has been shown keeps its place on a later page, dead or not. Records that a follow-up did not ask for are ignored, so a liar cannot bring up new owners in each round.

**Tests.** `TestTheCursorDoesNotJumpOverOwnersWhoseRecordsAreDatedAhead`, `TestPaddingThatIsTakenBackHidesNobodyFromTheCursor` and `TestALaterPageWaitsForTheOwnersThatMostHoldersList` in `internal/dht/query`.

**Cost.** A liar can add two more waits to a later page, and its dead records make such a page shorter.
