# An owner with a slow clock went back on a version that it had saved

**Found by** the soak, in simulation (seed 1000142).

**How it showed.** Three of 17 members had their clocks set five hours back. One of them then signed, and returned, lower numbers than it had saved and returned before.

**Cause.** There were two. That peer had joined again, and was left without a list, so its polls all went to the two who shared its error. Their 16 votes confirmed its clock, though every other member had refused it.
And by a slow clock an owner's last version is dated in the future, so [the cure for a fast clock](p6-fast-clock-spoils-keys.md) dropped it, with its mark. That spared a saved version only until the next call for its key.

**Fix.** The polls' vote does not stand while more peers refuse the clock than are listed or have shown its time. A version is disowned only by a clock that is confirmed, and never while one that was saved is dated in the future too.
The number of that one is on disk, in a field that earlier releases ignore.

**Tests.** `TestTwoNewcomersWithOneWrongClockDoNotOutvoteThePeersOfTheirLink` and `TestAnOwnerWithASlowClockDoesNotDisownWhatItHasSaved` in `internal/dht`. Both failed before. It was not run on real processes.

**Cost.** A key that a fast clock has spoiled recovers only once the clock is confirmed, and not when it is merely accepted.

**What is left.** Where a disaster leaves only peers with the same fast clock, one can sign a version that is never saved, return it in its own lookups, and disown it once its clock is right (seed 1000173, on some dice).
Keeping it would leave the key unusable until its date. That is the open part of [K3](k3-fast-clock.md).
