# A restart made a full holder vouch for keys that it had declined

**Found by** a model that tested holders, from the code.

**How it showed.** Only in a test. After a restart its answers for such a key no longer said that it had lacked room.

**Cause.** The declined points were only in memory.

**Fix.** The disk has when a record was last declined, to within five minutes. After a start the holder says for the rest of that hour that it may have lacked room under any key.

**Cost.** If most of a home say that, readers also ask its silent members through others.

**Tests.** `TestAFullHolderStillSaysThatItLackedRoomAfterARestart`.
