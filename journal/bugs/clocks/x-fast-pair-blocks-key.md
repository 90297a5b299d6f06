# Two nodes with one fast clock spoiled a key until that date

**Found by** a tester of the fixes to clocks, on real processes.

**How it showed.** A founder and one other node, both a day fast, published a key. With all clocks right and 12 members, a PUT of it timed out and readers got 404.

**Cause.** [An earlier fix](x-slow-clock-disowns-saved.md) kept an owner from dropping any version that another holder had signed for, however few they were.

**Fix.** Such a version gives way once 8 members answer and confirm the clock. A saved one never does.

**Test.** `TestAKeyThatTwoFastClocksHaveSpoiledRecoversOnceTheCommunityCanSave` in `internal/dht` failed before.

**Cost.** The key stays spoiled while the community has fewer than 8. An owner can go back on an unsaved version if 8 members answer and most share its slow clock.
