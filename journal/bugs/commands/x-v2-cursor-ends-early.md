# With a version 2 info hash in hex, `find --cursor` ended early and the page found nobody

**Found by** a tester of the gateways, on real processes.

**How it showed.** The first `find` gave two of six providers and a cursor, and the next gave none and no cursor. The status page said that nobody had it.

**Cause.** `find` tried the torrent's key only after "not found", which a lookup with a cursor never gives, and dropped the second lookup's time-out. The page did not try it.

**Fix.** Both try it whenever the file's key has settled with nothing, and report its failure.

**Test.** The CLI script `claims` and `TestEveryday` in `web` failed before.

**Cost.** None.
