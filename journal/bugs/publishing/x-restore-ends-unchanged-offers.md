# A restore ended renewed offers that had never been changed

**Found by** a tester of the owners' fixes, on real processes. It was caused by 7d1b845, the first fix for [offers for once](x-restore-renews-offer-for-once.md).

**How it showed.** A clock that was 3 minutes fast was corrected, and the same ten offers of 20 s were given again. The owner died, and was restored from a backup after they had expired. It withdrew all ten.

**Cause.** An expired version with another lifetime was taken for an offer for once. A record has no lifetime, so that was worked out from its number, which was still 3 minutes ahead.

**Fix.** That guess is undone. Only a version that says that it is for once ends a renewed offer with the same addresses.

**Tests.** `TestARestoreAfterAFastClockWasCorrectedTellsRenewedOffersFromThoseForOnce` in `internal/dht` failed before. `TestARestoreRenewsAnOfferThatWasMadeBrieferAndHasExpired` passes either way, and guards the other side. The tester's script passes.

**Cost.** None beyond that of the mark.
