# A restart made a full holder vouch for keys that it had declined

**Found by** a model that tested holders, from the code.

**How it showed.** Only in a test. After a restart its answers for such a key no longer said that it had lacked room.

**Cause.** The declined points were only in memory.

**Fix.** The disk has whether any record was declined in the last hour. If so, the holder says for an hour after its start that it may have lacked room under any key.

**Cost.** If most of a home say that, readers also ask its silent members through others.

**Tests.** `TestAFullHolderStillSaysThatItLackedRoomAfterARestart`.
