# S10: one bootstrap peer that left long ago stops a newcomer without a link (open)

**Found by** a model that tested the fixes to readers and newcomers.

**How it showed.** With five live peers in `--bootstrap` and one that was long gone, a newcomer could not look up, save or serve. At 664b5929 it worked within 4 s.

**Cause.** It is the price of the fix for [S2](s2-only-liars-answer.md). Five liars and a dead honest peer send it the same datagrams.

**Fix.** None. The fix stays, since the old bug lost records. The status says to use a link, or to leave that peer out.

**Cost.** See above.

**Tests.** `TestANewcomerWithoutACountWorksThoughOneOfSixBootstrapPeersLeftLongAgo` is expected to fail.
