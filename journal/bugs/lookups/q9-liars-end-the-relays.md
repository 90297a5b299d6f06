# Q9: an old version ended the tries to reach a blocked survivor

**Found by** the soak, in simulation (seed 65350).

**How it showed.** A reader was blocked from the last signer, its two relays brought nothing, and it returned an older copy.

**Cause.** A hollow home's silent members got two more relays only if nothing had been shown. Any liar or stale copy switched that off.

**Fix.** The condition is deleted, and `Plan.Empty` with it.

**What is left.** After a general disaster there is still only one pair of relays, since relayed requests are most of what jams the survivors. A reader with no path at all [cannot tell](../../look-alike-histories.md) liars from survivors. Its answer is then partial, and may be old.

**Cost.** A lookup in a hollow home of a healthy network takes a third round, and up to 64 more relayed requests.

**Test.** `TestWhatSybilsShowDoesNotEndTheTriesToReachABlockedSurvivor`.
