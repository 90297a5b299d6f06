# A reader that stood still during a lookup said "not found"

**Found by** a model that ran the scenario of soak seed 1100065 with `--seed 5`. All of this is simulated.

**How it showed.** Two readers were paused for 115 s in the middle of a lookup. On waking each denied a record that had been live all along.

**Cause.** The version that they had been shown ran out during the pause, and they knew nothing of its renewals. The deadline would have ended the lookup, but a reply or a finished write is taken before the timers that are due. In a suspend those timers stand still.

**Fix.** No answer is whole more than 10 s after its lookup began, by whichever of the two clocks has moved further.

**Test.** `TestAReaderThatStandsStillDuringALookupDeniesNoRecord` got "not found" before, both after a pause and after a suspend. The run passes.
