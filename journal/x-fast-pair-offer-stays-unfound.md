# An offer that two fast clocks have spoiled is not found until it is provided again (open)

**Found by** a tester of the last fixes, on real processes.

**How it showed.** Among 12 members with right clocks, readers got 404 for the 4 minutes that were watched.

**Cause.** By reading, `disownFuture` spares a version that the disk says was held, so [the last fix](x-fast-pair-blocks-key.md) helps only a new call.

**Fix.** None was tried.

**Test.** `TestAnOfferThatTwoFastClocksHaveSpoiledComesBackUnasked` in `internal/dht` is expected to fail.

**Cost.** None.
