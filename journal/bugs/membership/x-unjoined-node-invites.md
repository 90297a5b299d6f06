# A node that had not joined made a link to an island

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** The peers in a newcomer's link were off, so it could not join. `invite` on it printed a link without a warning. A second newcomer who started with that was healthy, and said 404 for a key that 19 members could find.

**Cause.** A node that was joining was taken for a founder. Its link had neither the count nor the peers that it had been given, and named only itself. [The count](r7-newcomer-among-sybils.md) is what tells a newcomer that it is on an island.

**Fix.** Such a node passes on the link that it was given, or the size of its own list if it has one from an earlier life, and does not vouch for either. It adds itself only if it is told its host, or was given no peers. The command warns.

**Test.** `TestANodeThatCannotJoinPassesOnTheLinkThatItWasGiven` failed before. The tester's script passes.

**Cost.** None is known.
