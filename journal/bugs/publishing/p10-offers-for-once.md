# P10: offers for once came back, or ended early

**Found by** testers of the records and the clients, and one with a checker of histories.

**How it showed.** After an outage and a pause, expired offers were signed anew. Among fewer than 8 members a list for once never ended. A list that was given again was called saved, and kept its old expiry.

**Cause.** The backlog told a repeat from a renewal by whether a timer had fired. An entrusted offer stayed owed until it was saved. A version with a third of its life left passed for a new one.

**Fix.** What a record needs is worked out when its turn comes. An offer for once is made when it has reached its holders, saved or not, and that is on disk before anyone is told. Each call for once gets a new version.

**Tests.** `TestAnOfferForOnceDoesNotComeBackAfterAPause`, `TestAListForOnceExpiresAmongFewMembers` and `TestAListForOnceThatIsGivenAgainLastsAWholeLifetime` in `internal/dht`.

**Cost.** Repeating an interrupted list for once publishes all of it again. Each such key waits for one more write. One that reaches only the small side of a partition, and expires before that heals, is not made again.
