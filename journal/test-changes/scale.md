# Tests changed for batches, cheaper lists and the light client

| Test or checker | Change | Why |
|---|---|---|
| The lab's `batch` event | Every key has a line with the receipts that its owner really got, and they are judged. Before, 20 keys were sampled, and their 8 closest honest holders stood in for the signers. Unsaved keys now count under `batches` and no longer under `publishes`. | Nothing had checked that a key of a batch has 8 of the closest 20. |
| `TestListsGrowOnlyWithTheLogarithmOfTheNetworksSize` | An expected failure. It is replaced by `TestListsKeepToTheirStatedBounds`, which checks the bounds in docs/limits.md at every size, growing and shrinking. | No design with two round trips can meet the old aim. See [twenty-million.md](../twenty-million.md). |
| `TestAtMostOneContactInTwelveIsUnusable` | It failed hard at one in 8, and was expected to fail at one in 12. It now fails hard at one in 9, the stated bound, and is renamed. It measures 331 of 3,181, so my first guess of one in 10 did not hold. | Blocked pairs alone are one in 20, and silence must not unlist anyone. |
| `TestARosterAgreesWithAPlainMap` | Its body is now also run on four rosters that share a pool. | New code. |
| The layers in `layers_test.go` | `light` is added beside `query`. | New package. |
