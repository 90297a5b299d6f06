# PG1: a watch that asked who is online did not cover the pages that decided its own

**Found by** a model that tested pages and watches, on real processes (`keeping/watch-misses-online-provider` and `keeping/watch-keeps-withdrawn-online-provider`).

**How it showed.** A key had more than a page of providers who had left. After 130 s, 7 of 8 watches had not shown a new one who was online. Six of 10 still showed such a provider 65 s after it had withdrawn.

**Cause.** If nobody on a first page is online, the search reads later pages and merges those who are. It read them as ordinary lookups, so they left no token, and the watch never heard of them. Holders therefore told it only of changes to the first page.

**Fix.** Those pages now count as the watch's, like the ones that replace blocked owners. They leave tokens, are probed within the same budget, and are read from the holders after a notice.

**Test.** `TestAWatchOfWhoIsOnlineCoversTheLaterPagesThatItsLookupHasRead` in `internal/dht`. It also drops all notices.

**Cost.** Such a watch has up to 13 pages to probe, so each of a node's watches is probed less often. It also looks again when a record on any of them changes or expires.
