# A second restore within an hour left all but 32 updates stale

**Found by** a tester of publishing, on real processes, in 2 runs of 2.

**How it showed.** 10 members were restored from backups that lacked 200 updates, and the owner mended all. After 70 s they were restored again. 90 s later a new reader got the old version of 168 keys, and one that had seen the updates timed out.

**Cause.** An owner offers all that it has around a home again [at most once an hour](p12-update-outlived-by-older-copy.md), so that liars cannot have it send its library all the time. A sweep that `review` refuses is dropped. Only the 32 watched updates are offered again, and the rest wait for their renewal.

**Still open** (P12). No fix has been tried. Putting the sweep off would still leave old versions for up to an hour. Allowing a few in a row would only move the limit, and give liars as many. A fix must tell a restore from a lie, or pace sweeps by their cost.

**Test.** `TestAnOwnerOffersAllItsUpdatesAgainAfterASecondRestore` in `internal/dht` is expected to fail.
