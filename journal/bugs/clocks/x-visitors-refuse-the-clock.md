# Four visitors could stop a sole founder's publishing

**Found by** reading the code, and then shown in a test. It was not tried on real processes.

**How it showed.** Strangers called on a community's only member, and refused its polls for their date. It then signed nothing, and said that its clock was wrong.

**Cause.** Without members, a peer signs if as many peers share its time as refuse it. It counted three who share it, and four who refuse it, whoever they were.

**Fix.** Only members, former members and bootstrap peers can refuse a clock. A stranger is polled only because it has called, and that call already had our time.

**Test.** `TestVisitorsWhoRefuseASoleFoundersClockDoNotStopItsPublishing` in `internal/dht`.

**Cost.** None. Liars who become most of the members can still refuse the clock.
