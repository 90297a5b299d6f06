# A restored owner's repeated list replaced later versions, but was seldom checked on

**Found by** a tester of publishing, on real processes, in 3 runs of 5. [Not taking a repeated list for updates](x-relisted-library-blinds-watch.md) had caused it.

**How it showed.** Among 10 members, 20 keys were updated. Their owner was restored from a backup, and was given its old list again before it had heard the holders. That was saved. The members were then restored to when they had the updates,
and the owner updated 31 other keys. Readers got the replaced versions for minutes.

**Cause.** A repeated list is signed anew without asking the holders, so the owner cannot know whether it replaces anything. It took it for renewals. Those leave the watch first and with no question, and are checked on only at random.

**Still open** (P12).

**Test.** `TestAnOwnerChecksOnAListThatItWasGivenAgainOnABackup` in `internal/dht` is expected to fail.
