# Overlapping offers of one key took its number 10 minutes ahead, and then failed

**Found by** a tester of publishing and a tester of the core, on real processes. It was caused by 04bcd1c and 274c44d, which have [a number say whether an offer is for once](x-restore-renews-offer-for-once.md).

**How it showed.** Several callers provided one key at once, on a healthy network. Within seconds its number was 10 minutes ahead of the clock, which is all that holders allow. Calls then took 5 to 20 s, and many failed with 503.

**Cause.** For a given expiry, only one number in 1,000 says the right thing. Two versions that were signed in one millisecond had the same expiry, so the second was numbered a whole second higher. Each such pair added another.

**Fix.** A version that cannot take its number from the clock takes the one just above the last, as in earlier releases. Its expiry moves instead, by the same amount less whole seconds. So the number gains 1 ms for each version.
The expiry is reckoned from the clock each time, so its delay does not add up. It never moves further than the number, so a record of the longest lifetime stays valid.

An offer for once that is signed again after a failed call must keep its expiry, and still takes the next number that suits it. That waits for about a second after each failure, which is as much as it can gain.

Signing at most one version a millisecond would not do: a renewed offer just after one for once would still collide, and a number that is ahead would never fall back while calls keep coming.

**Tests.** `TestOverlappingOffersDoNotRunAheadOfTheClock` in `internal/dht` failed before. `TestARecordTakesTheVeryNextNumberAndStillSaysItsTerm` in `internal/record` tries every lead. Both testers' scripts pass.

**Cost.** While a key's number is ahead of the clock, its record lasts longer than was asked: a few milliseconds after overlapping calls, and up to 999 after a fast clock. The format and the meaning of a number are unchanged.
