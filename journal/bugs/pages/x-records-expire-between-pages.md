# The cursor passed owners whose records had expired while a call waited

**Found by** a tester of the fixes for [R13](../overload/r13-overload-on-real-nodes.md), on real processes. One of those makes a call wait longer.

**How it showed.** 30 owners renewed records of 12 s. A reader asked for 100, and its link dropped for 11 s after the first page. At the cursor's end it had 9 to 15 of them.

**Cause.** A call drops the records that expire while it waits for later pages. The cursor still counted their owners as returned, although those had renewed.

The first fix took the cursor back for them, but only if a page had failed. A slow call still lost them: with one holder cut off, a walk had 16 of 30. So did a single page, which then had no cursor or was "not found".

**Fix.** In `walk.go`, a record that expires during a call says nothing about its owner, whether it expires in the core or while later pages are sought.

- If that happens to a first page, the page has a cursor. It is not read again, since a hot key's readers would all go to the holders for that. Only an empty one is.
- Otherwise the call asks for the page that begins at that owner, before it reads on. It does so once for each owner, so that records which are always about to expire cannot keep a walk from moving.
- If the call runs out of time first, the cursor goes back to before those owners, and skips the others again. A cursor has room for 20, so records beyond those are left to the next call.

**Tests.** `TestARecordThatIsRenewedWhileItsPageIsOnItsWayIsFound` fails without the fix, on real nodes. The rest of `walk_test.go` and `TestTheCursorGoesBackForOwnersWhoseRecordsExpiredWhileACallWaited` test the walk alone. The tester's script gives all 30.

**Cost.** A call of several pages takes one more lookup for each time that records expire under it. An answer that has run out of time may be shorter.

**What is left.** An owner is still passed if two of its versions expire in one call, which takes a lifetime under 10 s and a call that is longer than that. No answer can hold a record that does not outlive the wait for it.
