# A failed offer for once that is retried takes the place of a saved one (open)

**Found by** a tester of the last fixes, on real processes.

**How it showed.** A call for 20 seconds failed twice in an outage. An announce then dropped the saved offer of 2 hours, and published the failed one for that long.

**Cause.** `Owned.Stands` goes by the last version, which is the failed call's, and not by `Lapses`.

**Fix.** None was tried.

**Test.** `TestASavedOfferForOnceStandsThoughAShorterOneHasFailed` in `internal/dht` is expected to fail.

**Cost.** None.
