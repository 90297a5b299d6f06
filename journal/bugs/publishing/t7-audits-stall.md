# T7: audits stalled before they had mended a library

**Found by** a model that tested owners on real processes.

**How it showed.** All holders lost 5,000 withdrawals, and a quarter were still undone after 18 minutes. After a restore, 2,000 keys that the backup lacked kept a sixth of the other 6,000 from being confirmed.

**Cause.** A visit ended after 256 steps and forgot what it had found. All questions shared 500 bytes a second, whether or not they led to anything. Dividing evenly left thousands of questions about two rows each.

**Fix.** A visit goes in order of point, and the next goes on where it ended. Questions that confirm or mend a row are paced by the upload cap instead. Ranges are divided so that the last questions are full, and only by the rows that the sweep is for. Each question goes to holders who are drawn anew, so liars cannot keep a visit to themselves.

**Cost.** The urgent and the routine sweep each have 500 bytes a second for fruitless questions, where they shared that.

**Tests.** `TestALibrarysLostWithdrawalsAreAllSentAgainWithinMinutes` and `TestKeysThatABackupLacksDoNotKeepItsOwnFromBeingConfirmed`.
