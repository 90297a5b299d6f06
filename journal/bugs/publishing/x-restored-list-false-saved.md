# After a restore, a list was called saved while absent holders had its withdrawal

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** An owner withdrew 300 keys after a backup, while some members were off. It was restored while only those were on, and given the list again: "300 of 300 saved". When the others were back, 236 were not found. A list that was withdrawn again failed alike.

**Cause.** For an intent that was the same as the disk's, the owner only collected receipts for the disk's version. That is numbered below the forgotten withdrawal, and members who had missed the withdrawal signed for it.

**Fix.** Such a call gets a new version, which is numbered by the clock. It keeps its [low urgency](x-new-files-wait-behind-library.md). The disk's version stands only if it is under 10 minutes old and every member of its home has answered:
whoever had taken a later one would still be listed, and would have shown it. So a list that a restart has cut short is not signed twice.

**Tests.** `TestAListThatIsGivenAgainWhileTheHoldersAreAwayOutranksAForgottenWithdrawal` and `TestAListThatIsGivenAgainOutranksAWithdrawalWhoseHoldersAreNoLongerListed` in `internal/dht` failed before.

**Cost.** A list that is given again after a start already cost one offer for each key, the first time. Each now also costs a signature, and a write on the owner and its holders. A version under 10 minutes old costs a second offer if a member is silent.
