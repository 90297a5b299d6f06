# T3: a PUT got 200, and what was saved was a withdrawal

**Found by** a model that tested owners on real processes.

**How it showed.** A node with 20,000 keys was started offline and withdrew a list. When the link came back, 3 or 4 of 150 PUTs under those keys saved a withdrawal.

**Cause.** A word that is given before peers agree with the clock is dated again later, above all words of its row. That pass takes 256 rows at a time, and a word that came before it had reached the row was overtaken by the earlier one.

**Fix.** `Row.Say` first dates the undated words, so the order holds for every writer.

**Cost.** None.

**Tests.** `TestAWithdrawalThatWasGivenOfflineDoesNotEndALaterOffer`.
