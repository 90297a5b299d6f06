# After a restart, a full tracker ignored stops

**Found by** a tester of the clients.

**How it showed.** The torrent stayed published for up to 40 minutes.

**Cause.** The lease had been forgotten, and a stop for an unknown key needed room in the table.

**Fix.** Leases are on disk ([G4](g4-leases-on-disk.md)), so the key keeps its place, and a stop needs none.

**Test.** `TestAStopIsHeardInAFullTableAfterARestart`.

**Cost.** That of G4.
