# X: when 45% of the members survived, some lookups timed out at first

**Found by** a test of the suite, and by a model that tested [the fix of X2](x2-survivors-stay-jammed.md) on real processes. That fix caused it.

**How it showed.** After 33 of 60 members were killed, 0.7 to 3% of the next minute's lookups timed out.

**Cause.** Members who had been asked the question now served as controls. Their times included lost tries, so they looked late. They also passed for first listers, so half of the sample could be left out as outdated.

**Fix.** Such a control goes by its round trip, and a reader with its own list uses all of its controls. The tester's case then had no time-out in 1,516 lookups. No cost is known.

**Test.** `TestLookupsGetThroughWhileTheSurvivorsOfHalfANetworkRepairIt` in `internal/dht`.
