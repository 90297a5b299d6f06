# An offer that two fast clocks had spoiled was not found until it was provided again

**Found by** a tester of the fixes to clocks, on real processes.

**How it showed.** Among 12 members with right clocks, readers got 404 for the 4 minutes that were watched.

**Cause.** `disownFuture` spared any version that the disk said was held, whatever `mayDisown` said. So [the last fix](x-fast-pair-blocks-key.md) helped only a new call.

**Fix.** Only `mayDisown` decides, unless the last version is saved. The owner looks again as soon as 8 members answer.

**Test.** `TestAnOfferThatTwoFastClocksHaveSpoiledComesBackUnasked` in `internal/dht` failed before. The tester's script and its control pass.

**Cost.** That of the last fix now arises unasked: an owner can go back on an unsaved version if 8 members answer and most share its slow clock. An offer for once that was spoiled so is dropped, and not made again.
