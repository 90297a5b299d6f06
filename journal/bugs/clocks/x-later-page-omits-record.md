# A later page omitted a record under a fast clock

**Found by** a model that read `docs/limits.md`, which had it as a limit.

**How it showed.** A walk ended as if whole, without a record that all holders listed as live, if that had run out by the reader's clock. This was shown in a simulated scene, and not on real processes.

**Cause.** On a later page, `mayStillBeLive` disregarded a tenth of a version's lifetime, even where most holders listed it.

**Fix.** Where most holders list it, a later page doubts it as a first page does, and the walk ends in an error. A minority of liars cannot bring that about.

**Test.** `TestAWalkDoesNotEndWithoutARecordThatMostHoldersListAsLive` got "not found" before.

**Cost.** Under a clock that is seconds fast, more walks of a large key end in an error. How many was not measured.

**Still open.** The tenth is still disregarded on a page from caches, where at most half of the holders list the version, or if it runs out during the lookup. `TestALaterPageOmitsNoRecordThatIsLiveByTheAgreedTime` shows the second.
