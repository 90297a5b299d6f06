# A restored owner's repeated list replaced later versions, but was seldom checked on

**Found by** a tester of publishing, on real processes, in 3 runs of 5. [Not taking a repeated list for updates](x-relisted-library-blinds-watch.md) had caused it.

**How it showed.** Among 10 members, 20 keys were updated. Their owner was restored from a backup, and was given its old list again before it had heard the holders. That was saved. The members were then restored to when they had the updates,
and the owner updated 31 other keys. Readers got the replaced versions for minutes.

**Cause.** A repeated list is signed anew without asking the holders, so the owner cannot know whether it replaces anything. It took it for renewals. Those leave the watch first and with no question, and are checked on only at random.

**Fix.** For as long as a version before it could be live, a repeated list is checked on as often as an update, and asked about when it leaves the watch. It still gives up its place before any update does.

**Test.** `TestAnOwnerChecksOnAListThatItWasGivenAgainOnABackup` in `internal/dht` failed before.

**Cost.** One question for each key of a repeated list that leaves the watch, and about 8 B/s for each that stays, as for updates. A new field on disk, which earlier releases ignore.
