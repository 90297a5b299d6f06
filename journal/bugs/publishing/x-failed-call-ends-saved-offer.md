# After a failed call for once, an announce ended the offer that was saved before it

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** An offer was saved for 2 hours, and one for 20 seconds then failed in an outage. A client's announce took the first out of the record.

**Cause.** The table took the end of the last version for that of the offer, and that version was the failed call's.

**Fix.** `Publication.Lapses` has the end of the last version that reached its holders, across restarts too.

**Test.** `TestAFailedCallDoesNotChangeWhenAnOfferForOnceEnds` in `lease` failed before. `TestAnOwnerRemembersWhenItsOfferForOnceEndsThoughALaterCallFailed` in `internal/dht` covers the new field.

**Cost.** A new field in an owner's entries on disk, which earlier releases ignore.
