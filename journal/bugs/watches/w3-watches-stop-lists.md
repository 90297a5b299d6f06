# W3: with 1,024 idle watches, every bulk lookup timed out

**Found by** a model that tested the commands and the API.

**How it showed.** `find A B C` said that the node was too busy, and sent nothing.

**Cause.** The admission of lookups in bulk counted idle watches as calls in progress.

**Fix.** It counts only active calls, as every other test of load does.

**Test.** `TestIdleWatchesLeaveRoomForLookupsInBulk`.

**Cost.** None.
