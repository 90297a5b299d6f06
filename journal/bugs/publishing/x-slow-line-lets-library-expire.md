# An owner on a slow line let most of its library expire

**Found by** a tester of the core, on real processes.

**How it showed.** With a round trip of 1.2 s and no loss, 80 of an owner's 100 saved keys gave 404, for as long as was watched.

**Cause.** Such a peer counts as strained for good, and a strained owner renewed one record at a time, which took 7 s each.

**Fix.** It goes one at a time only while no record has expired, and all the renewals that are waiting could each take their whole minute before the first does.

**Test.** `TestAnOwnerOnASlowLineKeepsItsLibraryLive` in `internal/dht` failed before. The tester's script passes.

**Cost.** In an overload, owners of large libraries go on renewing within their share of the cap. New keys of a list still go one at a time on such a line.
