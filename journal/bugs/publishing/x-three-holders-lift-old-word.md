# A failed call for once lifted a backup's word on three holders' say

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** An owner was restored while only three of the other 11 members were on, who had missed its update. A call for once failed, and afterwards all nodes gave the backup's address.

**Cause.** The audit had sampled the row with those three, so the call asked nobody. Its failure then had the row's word said anew, above the update.

**Fix.** A sample is enough for a renewal, which can be mended. A call for once asks the whole home unless that has confirmed the row.

**Cost.** The first call for once under a key from the disk takes one more lookup.

**Tests.** `TestAFailedCallForOnceAmongThreeWhoMissedAnUpdateLeavesThat`, and the script `three-sleepers-let-failed-once-undo`.
