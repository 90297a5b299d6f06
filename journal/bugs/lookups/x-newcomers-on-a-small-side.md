# Newcomers on one side of a partition defeated the roll call

**Found by** a model that tested the roll call on real processes, at commit e15cd0a3. Neither case has a liar.

**Three newcomers let half of a club save.** A club of 10 was split into halves, and three members joined one half. That half saved, and the other said "not found" in all 15 lookups of each of four runs, on three builds.
If the three joined before the cut, every lookup timed out. A reader needs 5 of 10, and a writer needed only 8 of 13.

**A newcomer on a small side needed no answers.** Four of 12 members were cut off for 37 minutes, so that the rest had lapsed. The four timed out, but clients that started beside them denied every saved key.
A newcomer with a bootstrap peer did so in both of two runs, and so did a client that had last been on when the club had five members. Newcomers with a link did in one. In the first minutes of the partition all of them timed out.
Each took the network for too small to save, and so called nobody. A link's count did not help, since the size of its maker's present list replaces it.

**Fix.** Both are cured by `rollcall/witnesses.go`. With it, the half with the newcomers no longer saved in one run on real processes. The second case has run with it only in the simulator.

**Tests.** `TestThreeNewcomersDoNotLetHalfOfTenSave` and `TestClientsThatStartOnTheSmallSideOfALongPartitionDenyNothing`. All three clients of the second fail on commit 2486be6d.
