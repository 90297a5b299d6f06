# Newcomers still lifted a small side over the bar

**Found by** a model that tested the roll call, while it traced why [`forget` had no effect](../membership/x-forget-and-newcomers.md).

**How it showed.** Sixteen members were split 7 to 9 beside four liars, and three more joined the seven. Both sides saved, and 30 of 30 lookups across the cut said "not found", in each of two real runs.
It needs no liar. In simulation, five of 12 saved once the rest had lapsed and seven newcomers had filled their list again.

**Cause.** A call passes in a second way if enough members say that they miss nobody. That way takes only two fifths of the roll in members who are not new, since it is for a peer that was away while the network shrank.
But every peer could use it. Nobody misses anybody before the far side has lapsed, or once newcomers have filled the list. The test of [the first fix](x-newcomers-fill-the-roll.md) had four of 12, which is under two fifths.

**Fix.** Two fifths will do only for a peer that has not heard a majority since it started or came back. Such a peer must also heed the rolls that others claim.

**Cost.** Newcomers no longer mend a running club that has lost two fifths of its members, which is what [the design](../../roll-call-witnesses.md#what-it-costs) says.

**Test.** `TestNewcomersWhoFillASmallSidesListAgainDoNotLetItSave`. The script is `partitions/newcomers_beside_liars`.
