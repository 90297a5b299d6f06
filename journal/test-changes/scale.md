# Tests changed for batches, cheaper lists and the light client

| Test or checker | Change | Why |
|---|---|---|
| The lab's `batch` event (3db33428) | Every key has a line with the receipts that its owner really got, and they are judged. Before, 20 keys were sampled, and their 8 closest honest holders stood in for the signers. Unsaved keys now count under `batches` and no longer under `publishes`. | Nothing had checked that a key of a batch has 8 of the closest 20. |
| `TestListsGrowOnlyWithTheLogarithmOfTheNetworksSize` (9c805e0b) | An expected failure. It is replaced by `TestListsKeepToTheirStatedBounds`, which checks the bounds in docs/limits.md at every size, growing and shrinking. | No design with two round trips can meet the old aim. See [twenty-million.md](../twenty-million.md). |
| `TestAtMostOneContactInTwelveIsUnusable` (9c805e0b) | It failed hard at one in 8, and was expected to fail at one in 12. It now fails hard at one in 9, the stated bound, and is renamed. It measures 331 of 3,181, so my first guess of one in 10 did not hold. | Blocked pairs alone are one in 20, and silence must not unlist anyone. |
| `TestARosterAgreesWithAPlainMap` (5a27a929) | Its body is now also run on four rosters that share a pool. | New code. |
| `library-500k` | Its bound on the owner's own lookups is gone. | The seed drew no such lookup, so the bound held of nothing. `library-1k` has it, with a bound on their count. |
| The layers in `layers_test.go` (5f91b624) | `light` is added beside `query`. | New package. |

`soak-12391` was not changed. It failed once while the polls were being changed, and passed after unrelated changes had given it another history. The cause was real all the same. A newcomer
on an island of Sybils was answered for ten seconds by an honest member, never compared lists with it, and later returned older versions when that member was the last holder.
580aaec1 mends that, and `TestANewcomerOnAnIslandComparesWithAnyUnlistedPeerThatAnswersIt` holds it. The failing history itself was not replayed with the cure.
