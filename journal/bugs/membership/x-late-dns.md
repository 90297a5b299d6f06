# A member whose bootstrap name resolved late served as a network of one

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A member restarted without its store, 5 s before its DNS. It said 404 for every saved key from then on, and passed its health check.

**Cause.** The core was told only of the peers that had addresses. With none it took itself for the founder, and once it served, the name was not looked up again.

**Fix.** The core is told of the named peers too, and counts them as given and silent. A name is tried again after 1, 2, 4 s and so on.

**Test.** `TestAMemberWithoutItsStoreIsNoFounderWhileItsBootstrapNameDoesNotResolve` in `internal/driver`.

**Cost.** A few more DNS queries at a start without an answer.
