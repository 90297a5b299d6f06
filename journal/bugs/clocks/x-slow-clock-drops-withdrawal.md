# A withdrawal that was accepted under a slow clock was dropped

**Found by** a tester of the first fixes, on real processes.

**How it showed.** A node without its old store, and an hour slow, accepted a list of withdrawals. It was restarted with the right time, and never sent them.

**Cause.** After a restart an intent gives way to any later version that holders show. By the slow clock it seemed older than the offer that it was to end.

**Fix.** While peers say that the clock is over 10 minutes slow, intents are dated by theirs. Those given before that was known are dated again.

**Test.** `TestAWithdrawalThatWasAskedForByASlowClockOutlastsItsCorrection` in `internal/dht`.

**Cost.** None. It can still happen if the node hears no peer at all between the call and the restart, or is slow by less than 10 minutes and is restarted before it has signed.
