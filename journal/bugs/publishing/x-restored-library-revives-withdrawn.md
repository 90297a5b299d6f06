# After a restore, announces revived withdrawn offers of a library

**Found by** a tester of the gateways' fixes.

**How it showed.** A node with 1,500 offers was restored from a backup, and a client announced 20 that had since been withdrawn. About half of those were published again, for good.

**Cause.** The table waited only two minutes for the holders to confirm an offer, and then took the disk's word. A library takes longer.

**Fix.** There is no limit any more. The node says whether an offer is still `Unconfirmed`, and [confirms that key first](../leases/x-restart-holds-back-leases.md).

**Tests.** `TestAnOfferFromABackupIsNotRepeatedUntilTheHoldersHaveBeenHeard` in `lease`, which now waits for ten minutes.

**Cost.** While a key's holders cannot confirm the user's offer after a start, leases on that key are not published.
