# P4: after a sleep or an outage records stayed expired, and were listed as saved

**Found by** testers of the network, the clients and the operator's tools.

**How it showed.** A laptop woke, and its records gave 404 for up to half a lifetime. After an outage it took six minutes. `list` and the status called them saved all the while.

**Cause.** A renewal's date was turned into a delay once, on a clock that stands still in a suspend. Nothing cleared a record's back-off. `saved` was a flag that nothing compared with the expiry.

**Fix.** Timers now count the time of a suspend. What is due is worked out again when a timer fires, when a record's turn comes, and for all records after an absence, a move, a confirmed clock or the return of most peers,
which also clear the back-offs. A back-off is at most a sixth of the lifetime, and a third of what is left of the last version. A record is saved only while it is live, also in the reply to a call.
The status has the finding `lapsed` while renewed records wait in the queue past their expiry.

**Tests.** `TestWhatFellDueDuringASuspendIsDoneOnWaking`, `TestRenewalsGoOnAsSoonAsAnOutageEnds`, `TestARecordThatExpiresInTheQueueIsNotCalledSaved` and `TestAnOfferThatExpiresBeforeItsReceiptsComeIsNotSaved` in `internal/dht`.
`TestTheNetworkEndsUpWithWhatAnOwnerLastAskedFor` mixes calls and faults at random.

**Cost.** A lifetime that is shorter than a publish takes now fails, where it was acknowledged with an expired record.
