# X: a lease that did not fit had its record renewed without end

**Found by** a model that tested owners, from the code.

**How it showed.** A user's long offer for once left no room for a program's longer lease. The row was due for renewal as soon as a version was saved.

**Cause.** `Row.Lifetime` asked whether any lease outlasts the version, and not whether the next version would have that lease.

**Fix.** It goes by the claims of the next version. That costs nothing else.

**Test.** `TestALeaseThatDoesNotFitCallsForNoRenewal`.
