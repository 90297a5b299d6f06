# A gateway's page said "Not found" of a version 2 info hash

**Found by** a model that tested the clients and connectors, on real processes and in Chromium.

**How it showed.** A torrent was provided, and a visitor pasted the 64 digits of its version 2 info hash. The page said that nobody offers it, while `find --via` showed the provider.

**Cause.** Clients announce only the first 40 digits. The command and the node's own page look those up if the 64 have no records, and this page did not.

**Fix.** It does the same. The package's `find` is unchanged, and takes 64 digits for a file's hash, as the HTTP API does.

**Cost.** A file that nobody has takes two lookups. If the first is not settled, the page says so and does not try the second.

**Tests.** `TestAPublicGatewaysPageShowsOnlyWhatItHasVerified` in `internal/gateway/web`.
