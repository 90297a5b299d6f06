# A client that was slow to accept connections was taken for gone

**Found by** a tester of the fixes to the gateways, with plain sockets.

**How it showed.** One of two copies of a program had a full queue of connections. The other's announces ended 16 of its 40 leases.

**Cause.** A dial that timed out just before its context did was taken for a refusal.

**Fix.** A time-out is no refusal.

**Test.** `TestADialThatTimesOutIsNoRefusal` in `tracker` failed before.

**Cost.** None.
