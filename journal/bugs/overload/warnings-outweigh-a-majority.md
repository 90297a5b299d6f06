# Warnings from a slow start kept lookups open though most members had answered

**Found by** a model that traced the failures of `TestKillAndRestart` on starved cores.

**How it showed.** After 12 of 20 members had restarted on busy cores, some timed out on every saved key for 20 to 23 s, with all 12 answers in hand.

**Cause.** Members that fall behind while they start warn their neighbours. Many warnings make a reader strained for 30 s, unless half of its polls are prompt.
Those polls were from the start too, and 25% to 34% had a reply. A strained reader did not use the rule that a majority of the whole list outweighs the polls.

**Fix.** Only the reader's own backlog now keeps it from that rule. Polls that half of the members answer in time already outweigh warnings, and a lookup that more than half of
all members have answered in time is a better sample. Liars cannot use that unless they are most of the network.

**Cost.** In a small network, a reader with a prompt majority no longer waits for an overloaded minority just because its polls are poor. One with good polls never did.

**Tests.** `TestMostOfASmallNetworkOutweighsItsWarningsButNotTheReadersOwnBacklog` and `TestMostOfASmallNetworkOutweighsThePolls`, which has [changed](../../test-changes/repeated-runs.md).
