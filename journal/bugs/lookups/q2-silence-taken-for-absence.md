# Q2: holders who were not heard counted as having nothing

**Found by** a model that checked clients' histories against the promises, on real processes.

**How it showed.** On the small side of a partition, saved records were "not found". While a key's holders were paused, a page with one new provider had no cursor. A walk that spanned the pause ended without most of the owners.

**Cause.** An answer was certain unless one of seven exceptions applied. The exception for a silent home was off once any record had been shown, once most of the network was silent too, or once the members around claimed to have taken over, as liars always do.
An unsure page also moved the cursor to the last owner that happened to be heard.

**Fix.** Returning records and denying that there are others are now two verdicts. The first has to go by silence in the end, since one survivor must be enough. The second never does (`lookup/whole.go`), and
[the design](../../../docs/design/lookup.md#the-verdict) has the rule. A cursor stays put at a partial page if it can, and otherwise remembers the gap.

Two stricter rules were weighed. If a majority of the home had to vouch, then by arithmetic 3% of absent keys would time out among 20% of silent Sybils, 5% of blocked pairs and churn, where two fifths give 0.1%.
If a partial later page simply failed, a last survivor's records beyond the first 20 could not be read for half an hour.

**Cost.** After most members have left, keys without records time out until those have lapsed, as the troubleshooting guide always said. Pages have a cursor meanwhile. A cursor can be one byte longer.

**What was left** is in [the next page](q2-exits-beside-the-rule.md).

**Tests.** `TestTheSmallSideOfAPartitionDeniesNoRecord` in `internal/dht`, `TestAnAnswerIsWholeOnlyIfItsHomeAndMostOfTheNetworkAreHeard` in `lookup`, and `TestAWalkThatHasPassedUnheardOwnersDoesNotEndAsIfItWereWhole` in `query`.
