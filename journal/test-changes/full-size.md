# Tests changed with the runs at full size

| Test | Change | Why |
|---|---|---|
| `TestAHomeThatAnOutageHasThinnedIsSettledWithinASecond` | Removed. Its scene is now a case in which the slow survivor must be heard | [Its rule went](../thinned-homes.md) |
| `TestABurstOfGarbageBetweenTwoChecksIsCollected` | Runs on one processor, with the same bound | It failed 3 times in 10 with 32 threads on two busy cores |
| `TestAfterACollapseUpdatesAreOfferedAtOnceAndNewKeysAtARoutersPace` | Replaced by three tests of the rule that took its place | [gauntlet.md](../gauntlet.md#offering-again-after-a-collapse) |

All three were new since 368544a6.
