# Tests of a reader's waits that have changed since 48d5d43a

| Test | What it demanded | What it demands now, and why that is as strict |
|---|---|---|
| `TestPlacedIDsMakeUnderOneAnswerIn100000Stale` | The chance that no honest member's first answer comes in time is under 1 in 100,000 | The same bound for the chance that none also gets through a follow-up within its budget, which is never smaller |
| `TestALingererHasItsWholeListFetchedAndNeverShowsWhatItClaims` | A lingerer's claim comes after more than a patience | It comes no sooner than the last millisecond of a holder's budget. A later one is no longer followed up, so it would cost the reader less |
| The attackers `stall`, `bluff`, `recant` and `linger` | As holders they answered 40 ms before a patience or a wait had ended | They answer at the end of the budget, with room only for the network's jitter. At the old time they would not be waited for at all |
