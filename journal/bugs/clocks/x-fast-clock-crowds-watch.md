# After a fast clock was corrected, an owner did not watch what it signed next

**Found by** a tester of publishing, on real processes. [Watching in order of signing](../publishing/x-sole-holder-restored.md) had caused it.

**How it showed.** An owner that was 5 minutes fast updated 60 keys, and restarted with the right time. It withdrew 5 others, and all members were restored from backups. Readers got the withdrawn offers while the owner ran. A small community's new keys were lost in the same way.

**Cause.** A version's number stood for the order of signing. The later versions had the lower numbers, so they were the first to be dropped from the watch.

**Fix.** The owner gives each version that it signs a place above all before it, whatever the clock says, and keeps that on disk. An entry of an earlier release goes by its number.

**Tests.** `TestWhatAFastClockHasSignedDoesNotKeepLaterWithdrawalsFromBeingWatched` and `TestUpdatesDoNotKeepASmallCommunitysNewKeysFromBeingWatched` in `internal/dht` failed before.

**Cost.** For each key, 8 bytes of memory, and a field of about 22 bytes on disk that earlier releases ignore.
