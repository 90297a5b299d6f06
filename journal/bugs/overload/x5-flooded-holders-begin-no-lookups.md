# X5: holders that 10,000 IDs flood could not begin their own lookups

**Found by** the sweep of crowds, in `10000-many`.

**How it showed.** 2.2% of the target's lookups and 1.5% of the others timed out or were turned away, most of them without having sent a packet.

**Cause.** Two rules let less urgent requests hold a lookup up for as long as there were any, and gossip about 10,000 new members never ends. On every fourth turn, which is upkeep's, all waiting requests went first.
And a request may leave under a fuller cap than a job may begin under, so a stream of requests kept the cap just too full.

**Fix.** Less urgent requests go ahead of a job only until 128 have left since the last job began. It then begins whenever one of them could leave. So a rare lookup does not wait, and frequent ones do not starve the joining.

**What is left.** In simulation no lookup times out now, but the p99 is 6.2 s. Beside such a crowd a lookup takes about 600 packets, and the slow ones are those of a few peers, probably the flooded holders.

**Test.** `TestALookupDoesNotWaitForLessUrgentRequestsThatFillTheCap` in `rpc`. Without the fix, the first lookup has not begun after a minute.
