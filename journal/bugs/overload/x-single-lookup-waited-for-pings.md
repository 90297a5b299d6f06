# A single lookup waited for the roll calls of a list

**Who found it.** Existing tests, once roll calls had been given a share of a full upload cap.

**How it showed.** Beside a long list of lookups or a library's first publishes, a user's lookup took 2 s in place of 45 ms (simulated).

**Cause.** All callers had one share, which the list used up.

**Fix.** Lists and background work have a share of their own.

**Cost.** A node that is busy with both kinds can spend a sixth of its cap on pings, in place of a twelfth.

**Tests.** `TestAListSharesDatagramsAndASingleLookupDoesNotWaitForIt` and `TestAnArchiveStarvesNothing`.
