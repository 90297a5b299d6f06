# A backup that was restored elsewhere renewed the old address, if the backup's offer had a typed one

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a backup, a key's typed address was replaced with `0.0.0.0`. The backup was restored at another IP address, and the node renewed the old machine's for ever.

**Cause.** The node [blanks its own addresses](x-restore-at-another-address.md) in a version that it learns. It took the backup's address only from that key's own record, which did not name it.

**Fix.** It also takes it from the backup's address record. That is replaced soon after the start, so the node keeps the last four such addresses on disk. Each counts only for versions from before the start that found it there.

**Tests.** `TestAnOfferThatGotTheNodesAddressAfterABackupFollowsItToAnother` in `internal/dht` failed before. `TestARestoreKeepsATypedAddressThatTheNodeHadLeftBefore` guards the other side.

**Cost.** One more field in the address record's entry on disk, which earlier releases ignore. An address that was typed after the backup, and was the node's own, now follows the move in this case too.
