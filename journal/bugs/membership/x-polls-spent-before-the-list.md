# A newcomer used up its polls before it had a list, and a publisher waited for members who had signed

**Found by** two tests that failed when [another fix](x-knocks-use-up-call-backs.md) rolled their dice again.

**Kept soak seed 12042 called two records lost.** After a disaster, some newcomers timed out for over a minute, and not the usual 30 s. Before it has a list, a newcomer polls the few peers that it has found, and each overdue poll causes two more.
Sybils who stalled and lied about its address so used up the whole budget, with [the reserve for the gauge](../lookups/k9-polls-after-a-collapse.md). Once it had its list, it took 45 s to draw the 32 polls that show who is dead.
Now only polls of listed members may use the reserve. `TestPollsBeforeANewcomerHasItsListLeaveEnoughForAfterwards` in `internal/dht` failed before. No cost was found.
The list itself took one of them 20 s, and the polls then need 25 s to ripen. The first has since been [fixed](../lookups/k9-newcomers-after-a-disaster.md).

**In `TestSlowPeersAreNotTakenForDead`, a publish timed out though all 50 members had signed,** 20 s late. In the meantime it had asked those same members for lists, round after round, and it counted each of those requests as an unheard peer.
Now a replica counts as heard. A liar gains nothing, since it could as well have given its list. That test failed without this on those dice, and no other forces it.
