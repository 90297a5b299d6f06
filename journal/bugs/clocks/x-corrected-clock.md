# A clock that had been fast for seconds left a node without members for minutes

**Found by** a tester of the fixes for K3 and P4, on real processes.

**How it showed.** A running node's clock went three hours ahead and was put right. For minutes it then reported a network of one, and a client was called offline.

**Cause.** The jump forward looks like a sleep, so every member lapsed at once. Nothing acted on the jump back until the next sweep.

**Fix.** A clock that is set back by more than peers tolerate counts as an absence of that length. The peer lists the lapsed again, joins again and catches up.

**Test.** `TestAPeerHasItsMembersBackAsSoonAsItsFastClockIsPutRight`.

**Cost.** One join after each such correction.
