# A restart revived the doubt about a holder whose updates had all come from another

**Found by** a model that tested the fix for [U3](u3-speaking-before-catching-up.md), on real processes. That fix caused it.

**How it showed.** One of two good holders left while it gave its updates, and the other gave the rest. After the members had restarted or slept, that owner's unchanged records timed out.

**Cause.** What the second holder had given only masked the debt, and only in memory.

**Fix.** A debt that others have paid is forgotten, also on disk. A holder of a single update now counts for that too, so a liar cannot keep the doubt alive beside it.

**Cost.** None.

**Tests.** `TestARestartRevivesNoDebtThatAnotherHolderHasPaid` and `TestALiarsWordHidesNothingOnceAMemberWhoStayedHasGivenTheOneUpdate`.
