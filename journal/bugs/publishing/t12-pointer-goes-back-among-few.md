# T12: among under 8 members, a restore can take a pointer back

**Found by** a model that fixed owners. It was listed as a limit, although it breaks the promise that a reader never goes back.

**How it showed.** A backup of 16 days was restored beside the one member of three who had been off since. A reader who had seen the later value got the backup's (simulated).

**Cause.** A renewal is numbered at most 14 days back, which is above an older value. One other member's answer confirms the row.

**Fix.** Only [a node that is alone](x-lone-restore-takes-pointer-back.md) waits. Waiting for every remembered member was not built: one who has left for good would then stop the pointers of any node that has been off for 12 days.

**Tests.** `TestABackupThatIsRestoredBesideAMemberWhoMissedAnOldValueTakesNoPointerBack` is expected to fail.

**Since then.** What this page leaves open has been [fixed](../../copied-ledgers.md).
