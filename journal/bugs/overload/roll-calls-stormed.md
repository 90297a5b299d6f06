# Roll calls filled the caps, and failing ones stormed

**Who found it.** Soak seed 166b, and a trace of `third-return`, before the roll call was released.

**How it showed.** Busy peers refused 16% of their calls. Where too few members were left to pass, the traffic stayed at 4.4 times the calm rate.

**Cause.** Nothing bounded the rounds but that one is under way at a time. Each reader also asked every dead holder again.

**Fix and cost.** [roll-call-at-peak.md](../../roll-call-at-peak.md) has four bounds, what each gained, and what failed. A busy peer's calls wait up to 3 s for a round, and pages can have a cursor in an outage.
The first form of one bound failed calls with a lower bar too, so that 0.3% of the saved keys were unconfirmed in `peak-failure`.

**Tests.** `TestCallsThatGoOnFailingCostLittleAndPassOnceTheMembersAreBack`, `TestAFailureThatStandsDoesNotFailACallWithALowerBar`, `TestTheRollCallsOfABusyPeerTakeASmallShareOfItsCapAndAllPass`,
`TestACallerThatReconsidersIsSparedTheFullPanel` and `TestReadersWhoShareARollCallShareTheirLastTriesAtDeadHolders`.

**Renewals on a slow network.** While all replies took 3 s, readers' calls failed and the polls looked bad, so every renewal called the roll. Those pings took a third of the owners' windows, and records lapsed in `TestNoRenewedRecordLapsesWhileItsHoldersAnswerLate`.
A renewal whose median signer took over a second now goes by its own sample alone. On a small side that is also slow, only that sample and a short list keep it from counting as saved.
