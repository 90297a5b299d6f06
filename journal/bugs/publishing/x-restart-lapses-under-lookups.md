# After a restart, brief records expire if their owner makes several lookups a second (open)

**Found by** a tester of the fixes to publishing, on real processes.

**How it showed.** An owner at the default cap had 180 renewed keys of two minutes, and made 6 lookups a second. After a restart about 85 expired, with 60 of 100 kB/s in use. At 4 lookups a second none did, nor without the restart.

**Cause.** The owner [asks the holders before each key's first renewal](x-restore-in-an-outage.md), which that fix added. Each job books 12 kB of the cap, so the lookups leave nothing for the questions [to borrow](x-restart-lets-library-lapse.md).

**Fix.** None was tried beyond that borrowing. To leave the questions out would let a restored owner undo its withdrawals, which is worse. Records of the default lifetime have hours to spare.

**Test.** `TestALibraryDoesNotLapseAfterARestartWhileItsOwnerLooksUp` in `internal/dht` is expected to fail.
