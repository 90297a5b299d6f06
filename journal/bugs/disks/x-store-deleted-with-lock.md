# A folder that was emptied under a running node went unnoticed for up to an hour, and was never written again

**Found by** a tester of the store's fixes, on real processes.

**How it showed.** With `store` and `lock` deleted, the node went on calling offers saved, and lost them all at the stop.

**Cause.** The log's name was looked at only hourly, and a folder without its lock's file was taken for a bare mount point. `leases.jsonl` had the same gap at a stop.

**Fix.** No write counts until the log and its lock have been seen under their names. If either is gone, the folder is locked again and the log written anew, provided that it is still the same folder. A deleted `leases.jsonl` is written anew by the next change or the stop, with no error for the caller.

**Test.** `TestALogThatIsDeletedWithItsLockIsWrittenAnew` and `TestAWriteToADeletedFileIsNotCalledDurable` in `store`, `TestAnOfferThatIsMadeAfterTheFolderWasEmptiedOutlastsAKill` in `driver`, and `TestLeasesOutlastTheDeletionOfTheirFile` in `lease` failed before.

**Cost.** Three `stat` calls for each sync. A deleted identity is not written again, and what is deleted after the last write before a kill is lost.
