# CM3: a conditional write was made whatever its condition

**Found by** a model that compared the API with RFC 9110, with the case `http-if-none-match`.

**How it showed.** A PUT with `If-None-Match: *` replaced an existing pointer.

**Cause.** The API ignored preconditions.

**Fix.** A request other than GET or HEAD that has `If-Match`, `If-None-Match` or `If-Unmodified-Since` gets status 400, and changes nothing. To honour them would be a new feature.

**Tests.** `TestAConditionalWriteChangesNothing`.
