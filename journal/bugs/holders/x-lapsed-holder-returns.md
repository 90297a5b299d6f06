# A sole holder's records are denied just after it returns

[One rule for absences](../../absence.md) has since fixed this. The rest of the page is from before.

**Found by** a model that tested holders, in simulation.

**How it shows.** One of 24 members has the only copies of 4,000 records, and comes back after it has lapsed. All have the least upload cap.

**Cause.** There are two stretches. Until the holder has caught up, which took under 2 s, it holds its records back, and all 32 lookups were denied. Then the others' pulls fill its cap, and it turns some readers away. It begins to push only once its cap has been full for two ticks, and most members need it as a source only after 23 s.

**Tried.** The holder sounded a neighbour as soon as it had caught up. Most members then needed it after 6 s. Of the 288 lookups that followed the first stretch, 1 was denied in place of 9. That is one simulated run of each.
It was not kept. It cures neither stretch, and by the code one record that a home lacks could make a holder push its whole store after any restart.

**Test.** `TestNothingIsDeniedOnceAHolderThatHadLapsedIsBack` is expected to fail.
