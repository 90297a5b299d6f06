# X: a failed PUT for once could stand under one hash of a hybrid torrent

**Found by** a model that tested owners, from the code.

**How it showed.** The 503 promised that the earlier offer stood, although the call had been saved under the torrent's other hash.

**Cause.** The two keys are published separately, and only the first error was reported.

**Fix.** The problem has `not_undone`, and its detail says why. The saved half is not taken back. This costs nothing.

**Test.** `TestAnOfferForOnceThatIsSavedUnderOneHashOfTwoSaysSo`.
