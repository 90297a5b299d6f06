# After a restore, a list was called saved while absent holders had its withdrawal

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** An owner withdrew 300 keys after a backup, while some members were off. It was restored while only those were on, and given the list again: "300 of 300 saved". When the others were back, 236 were not found.

**Cause.** For an intent that was the same as the disk's, the owner only collected receipts for the disk's version. That is numbered below the forgotten withdrawal, and members who had missed the withdrawal signed for it.

**Fix.** A caller's word gets a version that was signed since the start, and so is numbered by the clock. It keeps its [low urgency](x-new-files-wait-behind-library.md). A check that is already under way no longer answers such a call.

**Test.** `TestAListThatIsGivenAgainWhileTheHoldersAreAwayOutranksAForgottenWithdrawal` in `internal/dht` failed before.

**Cost.** A list that is given again after a start already cost one offer for each key, the first time. Each now also costs a signature, and a write on the owner and its holders.
