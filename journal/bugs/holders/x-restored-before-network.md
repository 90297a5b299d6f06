# A restored founder that started before its network said "not found"

**Found by** a model that tested the core's fixes, with `fix-core-4/restored-before-network-is-up`.

**How it showed.** A first day's backup was started 3 s before its new machine had an address. The founder and a newcomer got 404 for a saved record.

**Cause.** Addresses were compared only at the start, and the first one that came later overwrote those on the disk.

**Fix.** The comparison waits for the first address. So does the founder's 6 s wait for a call.

**Cost.** A lone founder whose first address is new doubts, even if an old one comes later.

**Tests.** `TestAFounderThatIsRestoredBeforeItsMachineHasAnAddressDeniesNoSavedKey` and `TestAFoundersWaitForItsMembersBeginsWithItsAddress`.
