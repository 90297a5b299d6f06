# Saved keys are denied by a roll that is too low

These two bugs are open. **Found by** a model that tested the roll call. Neither takes a liar, and no cure was tried.

## young-club

Two of six members are cut off. Four newcomers join the other four, and save. The two said "not found" in 6 of 6 lookups, in each of two real runs. Three of seven did so in 9 of 9. If the newcomers joined before the cut, all timed out.

A reader's bar allows for the eight signers that a save takes. So it needs nobody among under seven members, and one among seven. That assumes that the other side cannot grow.
A reader could need half of its roll in any club. A club of two would then settle no absent key while one is off.

`TestTwoOfSixDoNotDenyWhatTheRestSaveWithNewcomers` is expected to fail.

## stale-forget

Eight of 16 leave, and the founder forgets them. It is then off while 18 join. Within the longest lifetime it comes back, on a side of nine that has been cut off for over half an hour.
That side follows it down to a roll of nine, saves, and denies what the other 17 save. [The leads](../leads-breaking-the-roll-call.md) have the real runs.

For the longest lifetime after a `forget`, a node announces its roll as an operator's word, and ignores the larger rolls that others claim. The word has no date, so nobody can tell that the network has grown since.
A date in the Pong would let a peer that has heard a majority since then refuse to follow.

`TestAFounderThatHasForgottenSomeAndMissedAGrowthDoesNotLowerASmallSidesRoll` is expected to fail.
