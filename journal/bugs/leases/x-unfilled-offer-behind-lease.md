# Beside a lease, an offer whose address could not be filled in was called saved, and then blocked the client's stop

**Found by** a tester of the gateways, on real processes.

**How it showed.** On a node without IPv6, `provide --address /ip6/::/tcp/8080` said "saved" if a client had announced the key. After the client had stopped, its port stayed in the record for a day.

**Cause.** The node refuses a version only if it has no address at all, and the lease's hid that. After the stop no version could be made, so the last one stood.

**Fix.** The table judges each claim by its own addresses. Before it gives the node an offer of which no version can be made, it withdraws the last.

**Test.** `TestAClaimThatCannotBeFilledInDoesNotHideBehindAnother` and `TestAStopTakesEffectThoughTheOfferByHandCannotBeFilledIn` in `lease` failed before.

**Cost.** Such an offer is refused outright if one of its keys has a lease, where the node would keep trying one without.
