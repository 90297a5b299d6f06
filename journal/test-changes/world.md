# Tests changed in fitting `world`

| Test | Change | Reason |
|---|---|---|
| `TestAKeeperHoldsANearlyFullHeapWithinItsLimitUntilItIsFull` | It checks the memory that the runtime has taken, where it checked the keeper's own figure for the next collection. It begins with 75 MiB of 100 live, not 85, and grows until the run is given up | The keeper goes by pages now, and the runtime's own count against the limit |
| `TestGroupsOpenNoFasterThanTheyCanBeFilled`, `TestAKeyStaysHotForAListerThatFewPeersAsk`, and the cache's test scene | Meters are given durations in place of times. The bounds are the same | The type changed |
| `TestTimersFireInOrderUnlessMovedOrStopped` | The last timer's time is written out | `Timer.At` is gone |
| `TestSimExitsByItsVerdict` | One more case: an interrupted run has a report that says it was cut short | New |
| `CompareWithMap`, `BlocksOfHalves` (f7b6c615) | The first also runs on a roster with a catalog. The second reads leaves through `Row` | Rows are new |
| The checker | It judges a history whose `end` gives a reason for being early, as it does one that a storm has ended. Such a run never passes | It used to get no report |

The others are in the four commits that end with 8e1dd95e. `world.toml` and the follow-ups after its measured time are unchanged.
