# Y4: a clock that was set back prolonged a lease by up to its lifetime

**Found by** a model that checked [the changed tests](../../test-changes/check.md) of the ledger.

**How it showed.** In a simulated network, a lease of 20 minutes was still given to readers after 21 if its owner's clock had been set back halfway. No real clock was stepped.

**Cause.** The node saw the step, but its leases kept their dates. `Shorten` then cut them to a whole lifetime from then on, since it cannot know their age.

**Fix.** `SetBack` moves them with the clock at once. Two things keep that from [ending leases, as it once did](x-steps-of-the-clock-end-leases.md). The disk has the earlier dates until peers agree with the step.
And an earlier run's leases stay as they are unless the clock was agreed before the step.

**Cost.** If a node starts with a clock that is fast by under 10 minutes, and that is then corrected, the earlier run's leases end early by as much. They would have without the correction too.

**Still open.** A step between two runs, or a stop before peers have agreed, leaves only `Shorten`. `TestAClockThatIsSetBackBetweenTwoRunsProlongsNoLease` in `ledger` shows that, and is the earlier test under a narrower name.

**Test.** `TestAClockThatIsSetBackNeitherProlongsNorShortensALease` in `dht` failed before.

**Since then.** What this page leaves open has been [fixed](../../owners-clocks.md).
