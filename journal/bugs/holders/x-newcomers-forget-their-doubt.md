# Newcomers that restarted forgot their doubt, and denied a saved record

**Found by** a model that tested the core, with random restarts, pauses and joins on a club's morning.

**How it showed.** Eight members of nine saved a new key and an update in the evening. In the morning the founder and two newcomers were on, and all three left both keys unsettled, as they should.
Then they restarted together. From then on the newcomers said "not found" for the new key, and all three gave the version before the update as settled. A pause of 8 s or another night could do the same. Nobody lied.

**Cause.** A newcomer does not know who has lapsed, so it takes on the doubt of most of its neighbours. It had that only from their reports, which each absence clears and which are not on disk.
After the restart each newcomer heard the founder's warning, and the other newcomer, who had none yet. One of two is no majority, so both ended their absence. One member without a doubt settles records for all.

**Fix.** A peer that has never been without a doubt keeps the one that it was given on disk. It goes on giving that warning until it has caught up again and has heard some neighbour.
So newcomers who come back together are where they would have been without the restart. They keep it for the longest lifetime of running, as a member remembers one that has lapsed.

**Cost.** A restart no longer ends such a doubt. Newcomers whose warners have left for good now wait as long as those would have, and `forget` does not end that, since they cannot name the missing.

**What failed.** The first version kept any doubt, including the one that the peer had counted itself. A successor then stayed in doubt after its operator had forgotten the founder, which `TestForgettingTheFounderIsEnoughHoweverLongAgoItDied` showed.

**Tests.** `TestNewcomersKeepTheirDoubtThroughAnAbsenceOfTheirOwn`, of which three cases fail without the fix, and `TestNewcomersWhoAreLeftAloneDoNotKeepEachOtherInDoubtForGood`.
On real processes, `absences/warned` was broken in 3 of 3 runs before and in none of 3 after. With `--story=pause` that was 1 of 2 and none of 2.

The same answers still come in [other ways](x-outvoted-warning.md).
