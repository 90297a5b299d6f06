# An announce made a list's offers for once end early, and they were called saved

**Found by** a tester of the gateways, on real processes.

**How it showed.** 300 keys were provided for once with a longer lifetime than before. A client announced 20 of them while the list waited. `provide` said "300 of 300 saved", and the user's address left those 20 records when the old lifetime ended.

**Cause.** The table took the end of the node's last version for that of its offer, though that version was of the offer before. And where the lease came first, the lifetime ran while the key waited in the backlog.

**Fix.** `Publication.Owed` says that an offer has yet to reach its holders. Such a claim's lifetime begins when it has.

**Test.** `TestAListsOfferForOnceHasItsWholeLifetimeFromWhenItIsSaved` in `lease` failed before, in both orders.

**Cost.** A new field in `leases.jsonl`, which earlier releases ignore.
