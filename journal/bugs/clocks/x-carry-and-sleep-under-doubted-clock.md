# A clock in doubt still ended Kubo's leases in two ways

**Found by** a tester of the gateways, on real processes.

**How it showed.** All of Kubo's files were withdrawn if its round failed under a clock that was set back, and a restart then corrected that. [The last fix](x-set-back-and-carry.md) had caused this. They were also withdrawn if a laptop started without a link, and slept for a day.

**Cause.** `Carry` dated the leases by the wrong clock. And leases of an earlier run followed no leap until peers had confirmed the clock.

**Fix.** `Carry` adds the time that has passed, which is the same by either clock. Every leap ahead counts as a sleep. Once the clock is confirmed, the sweep cuts back what has become too long, as before.

**Test.** `TestACarryUnderAClockThatIsSetBackOutlastsItsCorrection` and `TestASleepBeforeAnyPeerWasHeardDoesNotCountAgainstALease` in `lease` failed before.

**Cost.** A machine that starts with the time at which it was switched off, and is then corrected, takes that time for a sleep. A program that has gone meanwhile stays published for the rest of its lease.
