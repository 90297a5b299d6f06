# Warnings from a slow start keep lookups open though most members have answered

**Found by** a model that traced the failures of `TestKillAndRestart` on starved cores.

**How it showed.** After 12 of 20 members had restarted on busy cores, some timed out on every saved key for 20 to 23 s, with all 12 answers in hand.

**Cause.** Members that fall behind while they start warn their neighbours. Many warnings make a reader strained for 30 s, unless half of its polls are prompt.
Those polls were from the start too, and 25% to 34% had a reply. A strained reader did not use the rule that a majority of the whole list outweighs the polls.

**Tried, and undone.** Only the reader's own backlog was to keep it from that rule, since a lookup that most members have answered in time seemed a better sample than the polls.
But IDs that are placed around a key can be that majority, while the polls leave them out. [A second reading](../../test-changes/repeated-runs.md#the-second-reading) got old versions as settled that way.
The time-outs therefore remain. Waiving only the warnings, and not the polls that show slow members, has not been tried.

**Test.** `TestMostOfASmallNetworkOutweighsThePolls` demands that a strained reader waits.
