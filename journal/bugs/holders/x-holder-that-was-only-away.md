# A short pause of a holder made newcomers say that saved keys had nothing

The fix for [members who stayed unsure](x-unsure-for-too-long.md) caused this.

**Found by** a tester of that fix, on real processes.

**How it showed.** A community grew from 9 to 70 while its last first member handed over 5,000 records. That member was paused for 10 s. Once it was back, up to 40% of the saved keys gave 404, some for 98 s.

**Cause.** A holder that missed three requests was taken to have left, and was never asked again. So was one that had just restarted, and did not know yet what it owed.

**Fix.** At first a newcomer sat out 15 more seconds of silence, which left longer absences open. Now a holder [names what it has](x-one-doubt-for-all-keys.md), and is waited for until those versions have come, from it or from anyone.
One that has just restarted says that it may owe.

**Tests.** `TestNewcomersWaitForAHolderThatIsAwayOrBusy` and `TestNewcomersWaitForAHolderThatRestarts`. The tester's script passes.

**Cost.** If the only holder has left for good, its newcomers time out on absent keys for the rest of their first 10 minutes.
