# A verifying client called a page whole that lacked a live owner

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A client saw an update through one honest gateway, and then asked another, whose answer was a few seconds old. It got one of two owners, with exit code 0 and no cursor. The clients in Go and in JavaScript did the same.

**Cause.** The client's mark hid the older version, as it must. But a hidden owner put a page in doubt only if no other owner was left.

**Fix.** No cursor passes such an owner, as at a node. A first page has the others and a cursor from the lowest rank, and a later page is unconfirmed. The same holds for a record that is dated too far ahead.
To leave the first page unconfirmed too would be simpler, but [one owner could then spoil a whole key](x-hidden-owner-blocks-key.md) for a reader.

**Tests.** `TestNoWalkEndsWithoutAnOwnerWhoseUpdateTheGatewayLacks` in `internal/via`, which `make js` also runs with the JavaScript client, and the script `lookups/gateway_behind`.

**Cost.** Such a lookup takes one more request to each gateway. A walk ends in an error until the gateway has the newer version, and for longer if an owner has shown that version only to this reader.
