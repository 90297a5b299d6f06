# A gateway ended a half-closed visitor's list properly, with no lines

**Found by** a model that had mended the same mistake in the node's own API. A model that tested the gateways showed it on real processes.

**How it showed.** A visitor sent a list of 50 keys, and closed its sending half of the connection. It got the status 200 and an empty body with a proper end.

**Cause.** Go's server takes that for a visitor who has left, and ends the request's context. The handler dropped the remaining lines and returned as usual.

**Fix.** It breaks off the response if any line is missing.

**Tests.** `TestAListThatIsCutShortHasNoProperEnd` in `internal/gateway/public`, and the script `lookups/gateway_half_closed`.

**Cost.** Such a visitor still gets no answers, but can tell that.
