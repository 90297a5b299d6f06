# After a restart, a reinstalled owner gave up its saved offer for an earlier one (partly fixed)

**Found by** a tester of publishing, on real processes. [The fix for restores in an outage](x-restore-in-an-outage.md), 089f9db, had made it likelier.

**How it showed.** An owner whose clock was 5 minutes fast provided a key in one half of a partition. It came back in the other half with only its identity and the right time, saved another address, and was restarted.
After the healing it took on the first address, and renewed that for good.

**Cause.** Any disk may be a backup, so the owner goes by a version that is dated after the disk's intent. A fast clock's date made an earlier version look so.

**Fix.** A version's `keep` tells too. One that follows from the disk's version is kept at least as long. So is one that was signed after any later start, since that allows for the longest lifetime from then on.
A version with an earlier `keep` therefore came first, and the owner signs above it. That is applied only as far as two clocks may differ.

**Test.** `TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedEarlier` in `internal/dht` failed before.

**Cost.** None.

**What is left.** The earlier version's `keep` is the later one if its clock was faster than the time between the two starts, or if it had nearly the longest lifetime. The disk and the holders are then
the same as if the disk were a backup, and a fast clock had changed the offer after it. That change must stand. `TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedJustAfterAStart` is expected to fail.
