# After a restore, a node kept publishing its old IP

**Found by** a model that checked recorded histories of real nodes: `recorded/restored-node-sticks-to-old-ip`.

**How it showed.** A node that had learned of a lease from its holders moved, and all of its records kept the dead IP until that lease ended.

**Cause.** Such a lease is permitted only at the IP of its record. By the true IP it was forbidden, so the new IP was held back until its withdrawal. Its row was judged by the held-back IP, so nothing withdrew it.

**Fix.** Permits always go by the true IPs (`Setting.Actual`).

**Cost.** None. The lease comes back with its program's next call.

**Test.** `TestALeaseThatIsKnownOnlyFromHoldersDoesNotKeepItsNodeAtAnOldAddress`.
