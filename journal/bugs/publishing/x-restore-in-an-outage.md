# A restore while a key's holders were away undid a withdrawal (partly fixed)

**Found by** a tester of the core, on real processes.

**How it showed.** An owner withdrew an offer after a backup, and was restored. For its first 50 s it was cut off from the key's holders, or they were off. Long after they were back, it renewed the offer above the withdrawal, for good.

**Cause.** The members who stood in for the holders signed for the backup's version, and the owner took that for proof that there was no later one. A renewal does not ask first.

**Fix.** Receipts no longer settle that. Before it signs its first version of an intent that came from a disk, the owner asks the holders, and goes by any later one. If they cannot be heard it tries again, until the record is within a minute of expiring.
A list that is given again meanwhile is [signed again](x-restored-list-false-saved.md), and overrides what the holders have.

**Tests.** `TestARestoreWhileTheHoldersAreAwayDoesNotUndoAWithdrawal` and `TestAListThatIsGivenAgainAfterARestoreInAnOutageTakesEffect` in `internal/dht` failed before.

**Cost.** One lookup for each key after every start, at its first renewal or move. That [can exceed the backlog's half of the cap](x-restart-lets-library-lapse.md). A list that is given again after a start costs one offer for each key, the first time.

**What is left.** Until that renewal the owner lists the backup's offer as saved, while readers rightly get the later version.

If the renewal is due while the holders are away, it is signed, and undoes the withdrawal. The owner's disk and all that it hears are then the same as after an ordinary start on the small side of a partition, or after the holders have died, when it must renew.
`TestAnOwnerThatStartsWhileTheHoldersAreAwayRenewsItsOffer` and `TestARenewalThatIsDueWhileTheHoldersAreAwayDoesNotUndoAWithdrawal` are that pair, and the second is expected to fail.
Waiting for as long as the stand-ins are unsure would cover outages of up to half an hour, and leave every restarted owner's records expired for as long after a disaster. That was not tried.
A program that announces the key during the outage has the offer signed again too.
