# After a library was given again, its owner did not notice that the only holder had lost new keys

**Found by** a tester of publishing, on real processes. [Signing a repeated list anew](x-restored-list-false-saved.md) had caused it.

**How it showed.** An owner of 60 keys restarted, was given the same list, and provided 25 more. The holder was restored from a backup, and the owner provided one more. The 25 were not found, though their owner listed them as findable.

**Cause.** The list's new versions passed for updates, which are watched before all else. That left one place for new keys, and the key from after the restore took it. Real updates did the same, in earlier releases too.

**Fix.** A version that only repeats the disk's is no update, unless holders have shown one that the disk lacks. And a small community's new keys have 32 places of their own.

**Tests.** `TestAListThatIsGivenAgainDoesNotPassForUpdates` in `publish` and `TestUpdatesDoNotKeepASmallCommunitysNewKeysFromBeingWatched` in `internal/dht` failed before.

**Cost.** In a small community an owner watches up to 64 versions, so a random check finds any one of them half as often. It asks no more questions. A repeated list was checked on like renewals, even where it outranked a withdrawal that the owner knew nothing of. That gave old versions, and [has been fixed](x-relist-not-pressing.md).
