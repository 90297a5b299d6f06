# Among nearly full neighbours, repair hardly reached a library of over 745 records

**Found by** a model that tested the holders, from the code.

**How it showed.** In a simulated network of three with different hoards, 1,482 of the 2,000 copies that two members lacked were still missing after five minutes.

**Cause.** Sessions that leave out the hoards covered only owners of up to 256 KiB.

**Fix.** The tiers go up to what the store has room for. An earlier release answers a higher tier as it does the fifth.

**Cost.** Each of the small tiers is drawn less often.

**Tests.** `TestALibraryAboveTheHighestTierIsRepairedAmongNearlyFullNeighbours`.
