# After a restore, an offer for once beside a lease lasts as long as the lease did (open)

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A key was seeded, and the node was backed up. The key was then provided for once, for 10 s, and the node was restored. 85 s later readers still got that address.

**Cause.** A key has one record, with one expiry, and that has to serve the lease. When the offer ends was only on the disk that was lost.

**Fix.** None is possible without a change of the record's format, which earlier releases would refuse. The restored node sees the same for an offer of 10 s and for one of 40 minutes. It ends the offer when the version that it has found would have expired. A record of only 10 s would drop the seed whenever the node is off for that long.

**Test.** `TestAnOfferForOnceBesideALeaseEndsInTimeAfterARestore` in `lease` is expected to fail.
