# With one bad sector in its store, a node neither started nor salvaged it

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The start failed with a bare "input/output error". After the guide's rename it failed in the same way, so the only way on was to remove the file, with every offer and mark.

**Cause.** Only wrong bytes counted as damage, where a disk mostly gives an error. The salvage read the file in one piece.

**Fix.** A failed read gets the same advice. The salvage reads sector by sector, takes zeros for one that fails, and no longer makes a second copy in memory.

**Test.** `TestAStoreThatCannotBeReadGetsTheAdviceToSalvageIt` in `store` failed before. `TestASectorThatCannotBeReadCostsOnlyItsFrames` covers the new reading.

**Cost.** None.
