# An announce published an offer for once that had failed long before

**Found by** a tester of the gateways, on real processes.

**How it showed.** `provide --once` failed in an outage. A later announce of that key published its address, with a whole new lifetime.

**Cause.** The table took every offer without a version for one that was waiting for its turn.

**Fix.** Only one that the node says it owes is.

**Test.** `TestAnAnnounceDoesNotPublishAnOfferForOnceThatHasFailed` in `lease` failed before.

**Cost.** None.
