# With a program published, a move took 20 s to show

**Found by** a model that checked recorded histories of real nodes: `recorded/program-delays-new-address`.

**Cause.** A lease is undecided for an instant after a move. That counted as an exposure, so the new IP was held back for the time that readers of a withdrawn lease need to finish.

**Fix.** The node remembers the sources of the leases that were shown, and holds nothing back while all of those are permitted where it is.

**Cost.** None.

**Test.** `TestAMoveIsToldAtOnceWhenTheLeasesArePermittedThere`.
