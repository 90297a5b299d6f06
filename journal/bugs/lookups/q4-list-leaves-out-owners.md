# Q4: a bulk lookup left out live owners

**Found by** a model that tested the commands and the API.

**How it showed.** With a slow reader, 512 answers had status 200, no cursor, and only one of two owners.

**Cause.** An answer that had waited was checked again, and a record that had expired or been outdated meanwhile was dropped. That says nothing of whether its owner has a newer one.

**Fix.** Such a key is looked up again, by the node or, if the line waited in a socket, by the command, which does the same for a single lookup. The cursor of a hybrid goes back for an owner who drops out between its two lookups.

**Test.** `TestAListThatWaitsForItsCallerKeepsAnOwnerWhoHasRenewed` and `TestAClientAsksAgainForAnOwnerWhoseRecordHasExpiredOnItsWay`.

**Cost.** Those lookups are made one at a time, since they must not wait again.
