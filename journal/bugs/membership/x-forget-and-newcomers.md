# `forget` did too much or nothing beside newcomers

**Found by** a model that tested the roll call, on real processes. Each story repeated, and passed without its trigger.

**Too much.** One of 11 members had left. The other ten were split into halves, and three joined the founder's. `forget` listed only the one who had left, and the operator forgot it.
That half then saved, and 15 of 15 lookups on the other said "not found".

**Nothing.** Five of 12 left, and after a night five joined. The founder forgot the five, as its status advised. Five minutes later none of the 12 could save.

**Cause.** Beside its roll, a peer counts the members on it who are not new, and needs a majority of those. Any use of `forget` set that count to zero at that node, so newcomers counted like anyone else.
And the others heard of it only if the roll itself fell and their own lists were short. Neither is so once newcomers have filled the list.

**Fix.** The count falls only to the members who are left, less those who said at the last review that they are new. Such a fall is announced like one of the roll. A peer whose reviews fail asks its vouchers, and takes their count.

**Cost.** Newcomers of the last two minutes may not have been counted yet. If forgetting then has too little effect, `forget --anew` counts again.

**Tests.** `TestForgettingOneLeaverDoesNotLetNewcomersLiftASmallSide` and `TestForgettingHelpsAClubWhoseListNewcomersHaveFilledAgain`.
