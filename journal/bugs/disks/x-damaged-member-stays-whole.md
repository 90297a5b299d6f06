# A member that had lost part of its store spoke for all of it

**Found by** a model that tested the fixes to disks, from the code.

**How it showed.** In a simulated network, a member lost one file of `held` while all others were off. It said "not found" for a saved key.

**Cause.** Its standing "whole" was on disk, and nothing took it back. No start noticed a missing file.

**Fix.** The log lists the files of `held`. If one is missing or damaged, or the log has been salvaged, the member counts as having no source until it has compared with a neighbour that has one.

**Cost.** While most of its neighbours are off, such a member times out on keys without records. The log has one more small entry.

**Tests.** `TestAMemberThatHasLostAFileOfItsVaultDeniesNoKey` in `internal/dht`, and `TestAllThatCanBeReadOfADamagedLogIsSalvaged`.
