# A kill undid a saved call that followed the end of a lease

**Found by** a tester of the gateways' fixes.

**How it showed.** A key's last lease ended, and within 15 s the user provided or withdrew the key. After a kill and a restart the node withdrew the saved offer, or renewed the withdrawn one for ever.

**Cause.** The fix for [G3](g3-claims.md) forgot an entry in memory at once, and on disk at the next sweep. A call by hand saw no entry, and went straight to the node. The restart then found the entry, and published its older claims.

**Fix.** The table remembers each key that it has forgotten until that is on disk. A call by hand first waits for every unwritten change under its keys, which it used to do only for a withdrawal's own.

**Tests.** `TestAKillDoesNotUndoACallThatFollowsTheLastLease` in `lease`.

**Cost.** Such a call waits for one more sync, and fails if the leases cannot be written.
