# After a restore, a failed call for once brought back an offer that had been withdrawn

**Found by** a tester of the fixes to publishing, on real processes.

**How it showed.** Offers were withdrawn after a backup. After the restore a call for once under each key failed in an outage. The node then published the backup's offers again.

**Cause.** The call signed without asking the holders. Its version was then the highest, so the withdrawal no longer looked like a later word than the disk's. [An earlier fix](x-retried-failed-call.md) had spread this from renewed offers to those for once.

**Fix.** A call that leaves the disk's intent standing if it fails first asks the holders, as the backlog does.

**Test.** `TestAFailedCallAfterARestoreDoesNotBringBackAWithdrawnOffer` in `internal/dht` failed before. The tester's script passes.

**Cost.** One more lookup for such a call, between a start and the key's turn in the backlog.
