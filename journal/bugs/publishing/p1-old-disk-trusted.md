# P1: after a restore from a backup, a list was called saved and nothing was sent

**Found by** testers of the clients, the records and the operator's tools, each on real processes.

**How it showed.** A node was put back from a backup, and given its lists again. It printed "120 of 120 saved" at once, and the network kept the opposite.
A restored record also kept an address that its owner had left, and two versions could be saved under one number.

**Cause.** The `saved` flag on the disk was taken at its word, and only a renewal asked the holders. A number that follows from the last version, and not from the clock, comes out the same on the old disk as it did on the new.

**Fix.** What the disk says is a hint. After every start each version is offered to its holders again, at the backlog's lowest urgency, and counts as saved only with their receipts. A holder that has a later version shows it. The owner
then goes by that, unless a call has come since, and takes its own IP address in it for one that is to follow a move. A number that would follow from the disk is used only after asking the holders, and a holder reports any other version with the same number.
This is part of one change for P1 to P10: `publish/due.go` works out what is due from the intent, the last version and the time.

**Tests.** `TestAListThatIsGivenAgainAfterARestoreTakesEffect`, `TestAnOldDiskIsCheckedAgainstTheHoldersUnasked`, `TestAnOfferThatIsLearnedFromTheHoldersFollowsAMove` and `TestAnOwnerOnAnOldDiskUsesNoNumberTwice` in `internal/dht`.

**Cost.** One offer for each key after every start, within half of the upload cap: about an hour for 10,000 keys at the default. Until its turn a key is listed as not saved, though readers find it.
A withdrawal whose holders have forgotten it, because all before it has expired, cannot be learned from anyone. A backup that is restored later than that renews the offer.

**A copy that is made in the middle of a call** for once, after it has signed, still has the earlier offer, and renews that when it is restored. A run under load on real processes showed it. No fix is possible: the disk and the holders are
the same as if the disk had failed at that moment. The caller would then have been told that the call failed, and the earlier offer must stand. `TestAnOfferStaysRenewedIfTheDiskFailsUnderTheCallThatWasToReplaceIt` and
`TestABackupThatIsMadeDuringACallDoesNotUndoIt` are that pair, and the second is expected to fail. Writing the call down with its version, and letting the holders decide after a restart, would only move the pair: the call that has failed with a few copies out
would then end the earlier offer. A node that is stopped for its backup, as the guide says, has no call in progress.
