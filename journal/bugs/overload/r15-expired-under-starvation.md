# R15: an expired record from a node that was starved of processor time

**Found by** the audit, once, in `rush`. It has not been reproduced.

**How it showed.** A lookup with `limit=100` took 18.7 s on a node that shared one core with all the others. One record had been expired for 4 s when the reply arrived.

**Cause,** from reading. `Node.readPages` checks every record after the last page, with the time taken under the driver's lock, and no path gets round that. After it the records were parsed, converted and encoded, and the process can stand still at any point of that.

**Fix.** The API encodes the answer first, and checks the expiry of its records just before it writes. If that leaves nothing, the lookup times out, since the records may have been renewed.

**What is left.** A process can still be stopped between that check and the write, and a reply can wait in the caller's socket. The node cannot see either, so only the caller's own check of `expires` closes the gap. A deadline on the write would not: it is checked before the write too. The tracker and the IPFS router pass on addresses without their expiry, and were not changed.

**Tests.** `TestARecordThatExpiresBeforeTheReplyIsWrittenIsLeftOut` in `internal/gateway/api`. `TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut` is expected to fail. Since then the audit has checked over four million records in four runs of `rush` and `caches`, on a starved machine, and none had expired.

**Cost.** None to speak of.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
