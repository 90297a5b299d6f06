# The records of a last signer that had become a client were never found

**Found by** a tester of the core, on real processes.

**How it showed.** A signer's router stopped forwarding its port. Later the other members lost their disks. The signer ran and held 40 records, and every lookup for them said "not found".

**Cause.** Copies moved only when neighbours pulled them, or when a member that had caught up sent them home. A client is neither pulled from nor caught up.

**Fix.** After 30 seconds in which it is unreachable or unlisted, a peer treats all that it holds as lying beyond its range, and [hands it over](../holders/k1-stranded-copies.md). It then asks for one copy every 10 seconds, and hands all over again if the home has lost it.

**Test.** `TestASignerThatHasBecomeAClientHandsItsRecordsBack`.

**Cost.** A member that becomes a client lists its store to 8 members, and then sends about 45 bytes a second until its copies have expired.
