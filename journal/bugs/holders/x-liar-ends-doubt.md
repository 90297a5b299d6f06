# One liar ends the doubt about a paused holder's edits

[One rule for absences](../../absence.md) has since fixed this. The rest of the page is from before.

**Found by** a model that read the rule for [staying behind key by key](../../key-by-key.md). All runs here are simulated.

**How it shows.** Ten members are back on old disks, and the one good holder is paused while it gives its updates. One of the ten gives each of the others an edit of its own, and says that it lacks nothing. Readers then get old versions.

**Cause.** `noteMended` takes such a neighbour for a second good holder, and the paused one's debt is forgotten.

**What was built.** None of these was kept.

| Rule | Result |
|---|---|
| The word does not count while a silent holder that has given an edit has listed a version that is still lacking | The bug still shows. Only one member had such a list |
| The word counts only for the owners whose edits that neighbour has brought | The bug still shows. So it does if the liar passes on real edits that the others lack |
| The word does not count against a holder that is silent and awaited | It cures both cases. But `TestARestartRevivesNoDebtThatAnotherHolderHasPaid` fails |

The last brings back [an earlier bug](x-restart-revives-paid-debt.md), which takes no liar. If one of two good holders leaves and the other gives everything, that owner's unchanged records time out, and so do keys without records.

**Not built.** A member could keep a sample of the versions that each source has and it lacks, and believe a second holder only once it has them all. A Pulled would have to carry that sample.

**Test.** `TestALiarThatHasGivenItsOwnRecordEndsNoDoubt` is expected to fail.
