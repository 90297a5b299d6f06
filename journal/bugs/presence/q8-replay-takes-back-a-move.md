# Q8: a replayed heartbeat took back a move

**Found by** a model that tested with liars, on real processes.

**How it showed.** Readers saw an owner's new address, were restarted, and then gave the old one.

**Cause.** Any heartbeat of the last 30 s ended a check. The newest was remembered only in memory, among the last 256 verdicts.

**Fix.** A heartbeat from before the reader's start ends no check, so the other witnesses are heard and the newest wins. Heartbeats that change a record's addresses are remembered apart from the verdicts.
Writing them to disk would put a sync into such lookups, for something that matters for under a minute.

**What is left.** A restarted reader that hears no honest witness gets the old address, for up to 55 s after the move.

**Cost.** For about 30 s after a restart, a check of a running owner can take as many datagrams and as long as one of an owner who has left.

**Tests.** `TestAReplayDoesNotTakeBackAMoveAfterARestart` and `TestAReplayDoesNotTakeBackAMoveAfterManyOtherChecks`.
