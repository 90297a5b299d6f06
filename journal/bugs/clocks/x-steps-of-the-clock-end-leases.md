# Three more steps of the clock ended leases

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** All of Kubo's files were withdrawn or lost if the clock was set back and then corrected by a restart, if the node was stopped within 15 seconds of waking, or if they were added before a slow clock was set. The [last fix](x-slow-clock-withdraws-leases.md) had caused the third.

**Cause.** Leases moved back with a clock that peers refused. A stop wrote them down without looking at the clock. And none moved before the clock had been confirmed, though some were dated by it.

**Fix.** A leap back shortens a lease only once peers have confirmed it, and those that were made since the start follow every leap ahead. `Close` looks at the clock.

**Test.** `TestALeaseOutlastsAStepOfTheClockAndARestart` in `lease` failed before, in all three cases.

**Cost.** A kill within 15 seconds of waking still counts the sleep, as does a lease made under a slow clock that a restart corrects.
