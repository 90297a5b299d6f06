# A reader of a popular key went back past a withdrawal that it had seen

**Found by** the simulator, in `hot-flux` at full size (seed 102), as two `rollback`.

**How it showed.** Two readers were shown a withdrawal a few seconds after it was saved. In their next lookups, caches that had been filled earlier gave them the withdrawn record, and they returned it.

**Cause.** A lookup [makes at most 40 new marks](r1-withdrawals-unmarked.md) for versions that few witnesses list. These lookups had gone through several groups of caches, and had verified more live owners than that.
The withdrawal was on nobody's page, so it came last and got no mark. Nobody has to lie for that.

**Fix.** Withdrawals and expired updates have 40 marks of their own.

**Test.** `TestLiveOwnersCrowdOutNoWithdrawalThatFewHaveShown` in `internal/dht/query` failed before.

**Cost.** Liars can cause 80 marks in one lookup, where it was 40. As before, 40 withdrawals of their own can crowd out a real one that fewer witnesses list than list those.
