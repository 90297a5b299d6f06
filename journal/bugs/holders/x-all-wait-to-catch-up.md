# Members who all had much to catch up on waited for each other, and most lookups failed

**Found by** the simulation that was written for [a late holder](x-late-holder.md), in its control.

**How it showed.** 45 members came back to the only holder of 5,000 keys, all at the least upload cap, under 15 lookups a second. Three lookups in four failed for the four minutes that were watched, even once nearly every record had reached its home.

**Cause.** A member went on catching up for as long as its store grew by half in each round, or most neighbours still had records for it. That was so for all of them, so no home had a quorum.
Each lookup went into its last phase, which took the uplinks that catching up needed.

**Fix.** A member that has been at it for 20 seconds serves if most of its neighbours say that they are behind or unsettled too. It is [unsure](x-one-doubt-for-all-keys.md) of what it has not got, and goes on fetching.
Among neighbours who have caught up it waits as before, since readers do not need it there.

In the three minutes after the first, 1,980 lookups of 2,700 failed before, and 223 with this fix (simulated). Leaving [more of the cap to lookups](../overload/x-survivors-uplinks.md) then brought that to 29.

**Test.** `TestMembersWhoAllHaveMuchToCatchUpOnDoNotWaitForEachOther` failed before.

**Cost.** Such a member signs, and shows what it has, before it has everything. Readers then depend on [hearing the holder](x-returners-give-old-versions.md) for an update that has not been handed over. Liars who are most of a member's neighbours can have it serve after 20 seconds, as they could by saying that they have nothing.
