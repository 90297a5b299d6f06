# A gateway that woke from a sleep gave its old answers as fresh

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A record was withdrawn while the gateway's machine slept. When it woke 70 s later, it gave that record with `Age: 1`. A plain pause did not show this.

**Cause.** An answer's age was measured by the monotonic clock, which stands still during a sleep.

**Fix.** An answer also ends 10 s after its lookup began by the time of day.

**Tests.** `TestNoAnswerOutlastsASleepOfTheMachine` in `internal/gateway/public`, and the script `lookups/gateway_sleeps`.

**Cost.** None. After a sleep of under 10 s, `Age` is still too low by that much, but `max-age` allows for it.
