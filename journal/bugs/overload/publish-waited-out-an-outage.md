# A publish took over 20 s to fail in an outage

**Who found it.** A model that loaded real nodes and killed half of them.

**How it showed.** With over half of the members off, a publish said "not saved" after 22 to 49 s. It sent its record to the dead all that time.

**Cause.** A writer gives the silent 22 s in case they are slow, and called the roll only after that.

**Fix.** An offer that is open after 2 s, and has 8 signers, calls the roll. If that fails, it ends as findable. That takes about 4 s in [a simulation](../../roll-call-at-peak.md#publishes-in-an-outage).

**Cost.** If over a third of the members answer at once and the rest turn slow just then, the caller hears "not saved" for a record that could have been. The node goes on to save a renewed one.
While at most a third answer, the first publishes still take over 20 s, since a slow network looks the same.

**Test.** `TestAPublishThatCannotBeSavedInAnOutageSaysSoWithinSeconds`. `TestSlowPeersAreNotTakenForDead` has the other side.
