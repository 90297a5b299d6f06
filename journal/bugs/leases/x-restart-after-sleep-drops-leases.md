# A restart soon after a long sleep dropped the leases that had not been published again

**Found by** a tester of the gateways, on real processes.

**How it showed.** After 30 hours asleep and a restart, 168 of 305 of Kubo's records were published. The rest were gone until its next round.

**Cause.** The node forgets an offer for once that has expired. At a start the table takes such a key for one that was withdrawn under an earlier release, by the fix for [that bug](../publishing/x-going-back-revives-withdrawn.md).

**Fix.** When the clock leaps past a record's end, the table notes that it no longer knows what the node offers.

**Test.** `TestARestartJustAfterALongSleepKeepsTheLeases` in `lease` failed before.

**Cost.** None.
