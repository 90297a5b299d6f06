# X3: a burst dropped withdrawals, and publishes waited a minute to fail

**Found by** a model that tested overload on real processes.

**How it showed.** Of 6,000 withdrawals at once, 3,952 were dropped, with the same answer as those that were kept. Of 1,000 PUTs for once, none was refused and about 560 failed after a minute.

**Cause.** A busy node handed a call to the backlog only while at most 2,048 were open. The wait was estimated from how quickly the queue had moved, which says nothing of a burst that has just come.

**Fix.** Every withdrawal and renewed offer goes to the backlog, and the error says whether anything was taken. A publish is turned away if the cap needs over 30 s for those in progress, at the measured size of a call. While the backlog is held back, a renewal that is about to lapse no longer waits for less urgent work to end, and changed offers and the address record count as pressing.

**Cost.** At the default cap about 190 calls of a first burst are taken, where about 440 used to be saved in their minute.

**Tests.** `TestEveryWithdrawalOfABurstIsKept`, `TestEachCallOfABurstIsSavedOrIsRefusedAtOnce` and `TestARenewalThatIsAboutToLapseDoesNotWaitForANewKey`.
