# CM2: a list of lookups that was broken off ended as if it were whole

**Found by** a model that tried inputs which users of similar programs have reported, with the case `http-half-closed-list`.

**How it showed.** A caller such as `nc -N` closed its half of the connection after the request, and got status 200, no lines and a proper end.

**Cause.** Go's server takes that for a caller who has gone, and ends the request's context. The handler then returned normally.

**Fix.** A list that has fewer lines than keys aborts its connection, so that the body has no end. Serving such a caller would mean going on for callers who have really gone.

**Tests.** `TestAListThatIsBrokenOffHasNoProperEnd`.
