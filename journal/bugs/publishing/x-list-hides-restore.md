# A list that was signed right after the holders' restore hid what they had lost

**Found by** a developer, from a lead of a tester of publishing, in simulation and then on real processes.

**How it showed.** An owner withdrew a key. All 10 members were restored from backups, and the owner at once updated 2,000 other keys. A minute later readers still got the withdrawn offer. A small community's new keys were lost in the same way.

**Cause.** The owner stopped watching a version once it had 32 later ones, since a backup that lacks it lacks those too. That is not so of versions that were signed after the restore.

**Fix.** When an update or a findable version leaves the watch, the owner asks one signer to show it. If that fails it asks more, as in a patrol. So the later ones stand for it only after a check that came after them.

**Tests.** `TestAnOwnerNoticesARestoreThoughItSignsManyVersionsRightAfterIt` and `TestAnOwnerNoticesASmallCommunitysRestoreThoughItAddsManyKeysRightAfterIt` in `internal/dht` failed before.

**Cost.** One more request and answer for each such version beyond the 32, which counts as repair. Liars can cause no more offers than before, since the same ration applies.

**Still open.** It is one question. If it is lost, is left out under strain, or goes to a liar who has kept the version, the loss goes unnoticed until the renewal. That is part of [P12](p12-update-outlived-by-older-copy.md).
