# Tests changed with the runs at full size

| Test | Change | Why |
|---|---|---|
| `TestAHomeThatAnOutageHasThinnedIsSettledWithinASecond` | Removed. Its scene is now a case in which the slow survivor must be heard | [Its rule went](../thinned-homes.md) |
| `TestABurstOfGarbageBetweenTwoChecksIsCollected` | Runs on one processor, with the same bound | It failed 3 times in 10 with 32 threads on two busy cores |
| `TestAfterACollapseUpdatesAreOfferedAtOnceAndNewKeysAtARoutersPace` | Replaced by three tests of the rule that took its place | [gauntlet.md](../gauntlet.md#offering-again-after-a-collapse) |

All three were new since 368544a6.

## Marooned nodes get a link's count

Three nodes of the first `gauntlet` had only Sybils and blocked peers among their 8 contacts, and no word on the network's size. To such a node, 10,000 Sybils who show only each other look just like a real network of 10,000
in which some of its contacts have left. The one needs "saved" and the other must not get it, so the test asked for the impossible there.

A real run now tells a node the size only if `Plan.Marooned` holds for it. All others still start without one, also those whose honest contacts are cut off by a partition or have lost power. The simulator has always told everybody, and so does every invitation link.
No bound, seed, step or rule of the checker has changed, and a marooned node's time-outs count as failures.

This input is less strict than before. Its first form did nothing: in the second `gauntlet` [the count was 0](../gauntlet.md#the-second-run), because the director had dropped the plan's steps before it counted.
Since fdcdd045 it counts first.

## Two tests of the Go package

- `TestALargeLibraryIsListedInOrderAfterARestart` no longer runs beside the other tests (537c987a). It checks the same things under a lighter load, so it is less strict. The fault that the load had shown was mended in a47743ce.
- `TestARecordThatEndsBeforeAPageIsRefilledTakesNoPlace` now steps through a walk, since [the loop that it called is gone](../soak-grid.md#a-short-page-at-a-node-that-blocks-an-owner). A reviewer showed by two mutants that my first form of it was less strict. It now has the reviewer's form, which catches both.
