# A member whose disk took writes again did not catch up

**Found by** a model that tested the holders, from the code.

**How it showed.** In a simulated network it served without a record that had been saved meanwhile.

**Cause.** Only an absence from the network made it fall behind. Its routine sessions had brought nothing, so it had also put its neighbours to rest for 5 minutes.

**Fix.** It falls behind when the disk is back.

**Cost.** It signs nothing for one round.

**Tests.** `TestAMemberWhoseDiskTakesWritesAgainCatchesUpBeforeItServes`.
