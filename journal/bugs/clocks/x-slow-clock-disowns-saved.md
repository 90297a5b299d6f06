# An owner with a slow clock went back on a version that it had saved

**Found by** the soak, in simulation (seed 1000142).

**How it showed.** Three of 17 members had their clocks set five hours back. One of them then signed, and returned, lower numbers than it had saved and returned before.

**Cause.** There were two. That peer had joined again, and was left without a list, so its polls all went to the two who shared its error. Their 16 votes confirmed its clock, though every other member had refused it.
And by a slow clock an owner's last version is dated in the future, so [the cure for a fast clock](p6-fast-clock-spoils-keys.md) dropped it, with its mark. That spared a saved version only until the next call for its key.

**Fix.** The polls' vote does not stand while more peers refuse the clock than are listed or have shown its time. A version is disowned only by a clock that is confirmed, and never while one that other holders have signed for is dated in the future too.
At first that took a saved one, and a tester on real processes went back in a community too small to save.
The number of that one is on disk, in a field that earlier releases ignore.

**Tests.** `TestTwoNewcomersWithOneWrongClockDoNotOutvoteThePeersOfTheirLink`, `TestAnOwnerWithASlowClockDoesNotDisownWhatItHasSaved` and `TestAnOwnerWithASlowClockDoesNotDisownWhatTheFewMembersHold` in `internal/dht`. All failed before.

**Cost.** A key that a fast clock has spoiled recovers only once the clock is confirmed, and not when it is merely accepted. If holders with the same fast clock have taken the version, it does not recover before that date.
In seed 1000629 the fast were half of the members who were awake, saved a record 56 hours ahead, and nobody could read it once their clocks were right.

**What is left.** Where a disaster leaves only peers with the same fast clock, one can sign a version that is never saved, return it in its own lookups, and disown it once its clock is right (seed 1000173, on some dice).
Keeping it would leave the key unusable until its date. An owner that has lost its store or forgotten the key, and whose slow clock most members share, can still drop its mark. These are the open part of [K3](k3-fast-clock.md), and `TestARecordThatFastClocksHaveSavedCanBeFoundOnceTheyAreRight` is expected to fail.
No fix is possible within the promises. A version's number is its date. To find that record early, peers would have to accept one that is dated hours ahead, which they promise not to: any owner could then outlast `max_lifetime`.
To replace it, its owner would have to sign a lower number than one that was saved, which every reader that has seen the saved one must refuse.
