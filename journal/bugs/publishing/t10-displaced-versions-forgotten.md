# T10: holders forgot the versions that a restored owner had displaced

**Found by** a model that tested the fixes to owners, from the code. All runs here are simulated.

**How it showed.** An owner and a housemate were restored beyond a partition, and renewed 600 keys. Afterwards 205 had lost a program's word.
A backup that was over 14 days old undid the user's own updates in the same way, in a community of under eight whose other members were off.

**Cause.** A holder remembered 128 to 256 displaced versions, in memory, and showed one for each audit.

**Fix.** A displaced version is a part of the winner's copy, so it is written, counted, read back and erased with that (`storage/displaced.go`). A holder that has one differs in the audit, and the owner finds all of them as it finds any difference.

The old backup cannot be kept from signing. Holders refuse a version whose edit is over 14 days old, so its renewal must take a higher number, and the last running member of a community looks the same after an ordinary restart.
Holders could refuse the winner, but repair would then never come to rest.

**Cost.** A copy in memory takes 8 bytes more. An entry that has displaced versions has a new format, which earlier builds cannot read.

**Tests.** `TestALibraryThatIsRestoredBeyondAPartitionKeepsWhatProgramsHaveAnnouncedSince`, `TestAMonthOldBackupThatWasRenewedWhileTheOtherMembersWereOffIsMended`, and in `storage` `TestALibrarysDisplacedVersionsAreKeptOnDiskUntilTheirOwnerHasTakenTheirWords`.
