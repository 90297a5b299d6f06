# A light client denies what is saved beyond a partition

This was the open bug `no-list`.

**Found by** a model that read the code. A model that tested the core later saw six such denials on real processes, in a partition of 50 minutes.

**How it showed.** A light client said "not found" for a saved key, or returned a page without a cursor that lacked an owner. That took a partition with most of the key's holders on the client's side.

**Cause.** It had no list to call the roll from, so it judged the network by its own requests. Those go mostly to the key's holders, who are no fair sample.

**Fix.** It calls the roll through a panel of cells of the key space, in `internal/dht/light/panel.go`. The old sample is deleted. [settled.md](../../settled.md#light-clients) has the options and the cost.

**Tests.** `TestALightClientDeniesNothingThatIsSavedBeyondAPartition` was expected to fail, and now passes. `TestNoKindOfReaderSaysThatThereIsNoMoreThanItsSideOfAPartitionHas` has four more cases.

**The first fix counted newcomers.** Six who had joined the smaller side of 20 members took the seats of those beyond it. A member now counts only once it has passed a roll call itself. `TestALightClientDoesNotCountNewcomersInPlaceOfThoseBeyondAPartition` shows that.
