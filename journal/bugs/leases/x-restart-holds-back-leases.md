# After a restart, a library held back announces, stops and IPFS provides

**Found by** a tester of the gateways' fixes.

**How it showed.** A node with 1,500 offers was restarted. For two minutes most announces and stops under those keys had no effect, and an IPFS provide got 503.

**Cause.** The table does not repeat an offer by hand until the holders have confirmed it. It waited for the key's turn among the whole library, at about 6 keys a second.

**Fix.** The table calls the new `Node.Hurry`, which puts that key at the front of the backlog.

**Tests.** `TestAHurriedKeyIsConfirmedBeforeTheRestOfAnOldDisk` in `dht`, and `TestAnOfferFromABackupIsNotRepeatedUntilTheHoldersHaveBeenHeard` in `lease`.

**Cost.** The first such announce after a start waits for about a second. Each key is hurried once, and [takes turns with renewals](x-leases-hold-back-library.md).
