# Where records could not be saved, leases had no effect after a restart

The guard against old backups caused this.

**Found by** a tester of that guard, on real processes.

**How it showed.** One of eight members had a full disk, so records could be found but not saved. After a restart, a node's tracker published no announce and no stop under the keys that it had.

**Cause.** Leases wait until an offer from the disk is confirmed, and only a version that reached its holders did that.

**Fix.** An offer is also confirmed when a settled lookup of its holders has shown no later version, whether or not they took this one.

**Test.** `TestAnOfferThatCannotBeSavedIsConfirmedOnceItsHoldersAreHeard` failed before. The tester's script and its control pass, though a changed port took a minute or more to show in both.

**Cost.** None.
