# A clock that was set back prolonged a record or shortened a carried lease, and an inherited offer was still carried

**Found by** a tester of the last fixes, on real processes.

**How it showed.** An announce's record had 518 minutes to live. Files that Kubo's failed round had not reached vanished early. A user's offer for once from 4aabb97 was prolonged with Kubo's leases.

**Cause.** [The fix for steps of the clock](x-steps-of-the-clock-end-leases.md) left a lease's end ahead until the clock was confirmed, and neither the record's lifetime nor `Carry` knew that. Only a start spared inherited leases.

**Fix.** No record outlives a whole lease. `Carry` dates a lease afresh, and passes over inherited ones.

**Test.** `TestAClockThatIsSetBackNeitherProlongsARecordNorShortensACarry` and `TestAnInheritedLeaseIsNeverCarried` in `lease` failed before.

**Cost.** None.
