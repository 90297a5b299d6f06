# A restore ended a renewed offer because a client had stopped since the backup

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A key was provided by hand and seeded. After a backup the client stopped. The folder was restored once the record had expired, and the user's offer was withdrawn.

**Cause.** The holders' version lacked the client's port. A changed offer that had expired was never renewed, since it might have been for once.

**Fix.** A renewed offer says so too, [by its number](x-restore-renews-offer-for-once.md). If the backup renews the key and the later version was to be renewed, that one is, whether or not it has expired.
What an earlier release has signed says nothing, and is treated as before.

**Test.** `TestARestoreRenewsAChangedOfferThatHasExpiredUnlessItWasForOnce` in `internal/dht` failed before.

**Cost.** Every offer is dated a few milliseconds late, and every lifetime is rounded up to whole seconds.
