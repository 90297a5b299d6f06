# A library in the queue kept a short-lived record from being renewed

**Found by** a tester of the core, on real processes.

**How it showed.** A node provided 1,500 keys again with a longer lifetime. A renewed record of 40 s gave 404 until all of them were through.

**Cause.** The queue rounded each deadline down by a sixth of the *new* lifetime, so a library with 40 minutes left could be dated hours ago.

**Fix.** Deadlines are rounded up, by at most a quarter of the time that is left. A key that keeps failing is dated later, so that it cannot hold up those that have not been tried.

**Test.** `TestWhatLapsesInSecondsGoesBeforeALibraryAtAnyTimeOfDay` in `publish`.

**Cost.** None.
