# A node's own calls held its renewals to a twentieth of the cap

**Found by** a tester of [the fix](../overload/x-survivors-uplinks.md) that caused it, on real processes, with no fault.

**How it showed.** While 16 callers published through a node at the default cap, its renewals got 4 to 7 kB/s, and 33 of its 60 renewed records expired.

**Cause.** Background work that had not had its quarter only stepped back into the line, behind the calls. There it had one turn in four, which ended after a few kilobytes.

**Fix.** While others are after the cap and it has not had its share, it goes first.

**Test.** `TestOurOwnCallsLeaveBackgroundWorkItsShare` in `internal/dht/rpc`. In the tester's script no record expires now.

**Cost.** Calls that fill the cap have three quarters of it while there is background work, as was meant.
