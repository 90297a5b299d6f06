# A failed offer for once took the place of a saved one

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** A call for 20 seconds failed twice in an outage. An announce then dropped the saved offer of 2 hours, and published the failed one for that long. `list` was empty meanwhile.
On a member one failed call was enough to end the saved offer for all readers.

**Cause.** A failed call leaves a signed version with the highest number. An offer that is renewed was signed again above that, and an offer for once was not: the owner took the failed version for the offer's own.
So the offer seemed to end with it, the retry had nothing to spare, and any copy that got out, such as a member's own, spread by repair.

**Fix.** The owner keeps the version of an offer for once that has reached its holders, on disk too. The offer stands until that expires. If the last version is another, it signs the offer again, with the same expiry and
addresses, and tries until that is saved. Every call for once now waits until its success is on disk, so that a restart can tell it from a failed one.

**Tests.** `TestASavedOfferForOnceStandsThoughAShorterOneHasFailed` and `TestAFailedCallDoesNotEndTheOfferForOnceThatWasSavedBeforeIt` in `internal/dht` failed before.
`TestAFailedOfferForOnceIsNotMadeAfterARestart` guards the other side. The tester's script and its control pass.

**Cost.** One more write for the first call for once under a key, and a new field in an owner's entries, which earlier releases ignore. Readers may get the failed version until the owner has got through again, as with a renewed offer.
