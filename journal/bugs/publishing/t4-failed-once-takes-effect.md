# T4: a call for once that had failed took effect

**Found by** a model that tested owners on real processes.

**How it showed.** A PUT for once got 503 because the node was stopping. After the start it replaced the saved, renewed offer for good. Another failed in an outage, and then undid a saved withdrawal.

**Cause.** What would undo the call was only in memory, and a stop answered the caller without undoing it. Where nothing had stood before, nothing was signed above the failed version, which then spread from the node's own store.

**Fix.** A stop fails such calls first. The earlier word is always said again, even if it offers nothing. The caller is answered only once that is on disk, and otherwise gets `ErrNotUndone`. Keeping the earlier word on disk during the call was dropped, since a backup from that moment would undo a call that succeeded.

A model that tested this fix found that the empty word withdrew a saved offer which a restored disk lacked. So for the longest lifetime after a restart, such a call first asks the holders about a key that has no row. Another found that among under eight members the call went on with no answer at all (`TestAFailedCallForOnceAtTheLastOfAFewMembersLeavesALaterUpdate`). It also found that a call which failed just as the next one came had their row forgotten, so that the key had two (`TestAnOfferKeepsItsRowThoughTheCallBeforeItFailsAsItComes`). And the eight answers that always suffice left out the node itself and signers just beyond the home (`TestARestartedSurvivorSavesOffersForOnceAmongEight`). All three are mended.

**Cost.** A call for once has 58 s to be saved, and leaves 2 s for the disk. One that fails under a new key is followed by a withdrawal. For 48 hours after a restart, one under a new key takes one more lookup.

**Tests.** `TestACallForOnceThatAStopCutsShortLeavesWhatStood`, `TestACallForOnceIsToldOfItsFailureOnlyWhenACrashCannotUndoThat`, `TestAFailedCallForOnceDoesNotUndoAWithdrawalFromTheDisk`, `TestAFailedCallForOnceLeavesAnOfferThatTheDiskLacks` and `TestACallForOnceSaysSoIfTheDiskCannotNoteItsFailure`.
