# The cursor passed owners whose records had expired while a call waited

**Found by** a tester of the fixes for [R13](r13-overload-on-real-nodes.md), on real processes. One of those makes a call wait longer.

**How it showed.** 30 owners renewed records of 12 s. A reader asked for 100, and its link dropped for 11 s after the first page. At the cursor's end it had 9 to 15 of them.

**Cause.** A call drops the records that expire while it waits for later pages. The cursor still counted their owners as returned, although those had renewed.

**Fix.** The cursor no longer skips such an owner. If a page has failed, it also goes back to before those that it had passed, and skips the others again. A cursor has room for 20, so records beyond those are left to the next call.

**Test.** `TestTheCursorGoesBackForOwnersWhoseRecordsExpiredWhileACallWaited` tests the cursor alone. The tester's script now gives all 30.

**Cost.** An answer that has run out of time may be shorter.

**What is left.** If no page has failed the cursor does not go back, since an owner whose record is always about to expire could then keep a walk from moving. So a record that had under 10 s left can still be missed by a slow call of several pages.
