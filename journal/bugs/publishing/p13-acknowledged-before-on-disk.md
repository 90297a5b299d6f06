# P13: a PUT got 200 while its intent was not on disk

**Found by** the audit, once, in the play `caches`.

**How it showed.** Two calls for once overlapped, and the disk filled up. The later failed, the earlier got 200, and a restart renewed the offer that it had replaced.

**Cause.** The later call took the intent's place in memory before its write, and cleared the list of calls on trial. The earlier no longer found itself there, and waited for no write.

**Fix.** A call that began on trial always waits for a write. Its intent goes to disk first, and takes effect in memory only once that is durable. If the write fails, another follows that puts back what stood, so a failed call leaves the earlier offer renewed.

**Test.** `TestNoCallIsAcknowledgedWhileTheDiskHasTheOfferThatItReplaced` in `internal/dht`. The audit was not run again for it.

**Cost.** An offer for once that replaces any live offer waits for one more write.
