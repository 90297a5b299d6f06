# After one start with a slow clock, the node withdrew all of Kubo's records

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** A node started 30 hours slow, and 8 seconds later with the right time. It then signed withdrawals for every lease.

**Cause.** At a start the table shortened leases that ended too far ahead, by a clock that nobody had confirmed, and wrote that down. A correction while it ran would have moved the leases of earlier runs too.

**Fix.** Leases are shortened only by a confirmed clock, and those of an earlier run leap with it only once it has been confirmed. Asking again never shortens one.

**Test.** `TestAClockThatIsWrongAtAStartShortensNoLease` in `lease` failed before.

**Cost.** If a node slept before it had heard any peer, that time counted against those, which is [fixed too](x-carry-and-sleep-under-doubted-clock.md).
