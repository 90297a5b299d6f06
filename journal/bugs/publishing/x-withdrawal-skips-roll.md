# A withdrawal is called saved on the smaller side of a partition

**Found by** a model that listed what the roll call lacked.

**How it showed.** An owner that was cut off with 9 of 20 members was told that its withdrawal was saved. The other 11 went on giving the offer as settled.

**Cause.** A withdrawal was spared the writer's roll call, because nobody can deny one. But its owner is told that it has taken effect everywhere.

**Fix.** It takes the same roll call as any record. Without that it is in effect on its own side, the call fails with `ErrFewHolders`, and the node keeps trying. It takes as much longer as any publish does.

**Test.** `TestAWithdrawalIsNotCalledSavedOnTheSmallerSideOfAPartition`.
