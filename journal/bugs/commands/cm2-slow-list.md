# CM2: an interrupt lost all of a slow list

**Found by** a model that tested the commands, with `programs/slow-list-is-never-handed-over`.

**How it showed.** `sha256sum films/* | lanternway provide -` was interrupted after 300 lines, and none of those keys was provided.

**Cause.** The command gathered 100,000 items, or the whole list, before it handed over any.

**Fix.** Once over 100 have come, what has gathered is passed on every second. `withdraw -` reads its list in the same way.
A shorter list is still read to its end, since it is published key by key with receipts, and the help promises the hand-over only of longer ones.

**Tests.** `TestALongListIsPassedOnWhileItsRestIsAwaited`.
