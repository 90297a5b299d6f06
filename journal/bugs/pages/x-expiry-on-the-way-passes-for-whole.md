# An answer that lost a record on its way passed for a whole one

**Found by** a model that read the code for structures that breed bugs. It was not seen on real processes.

**How it showed.** If a record expired between the lookup and the write, the HTTP API sent the others with status 200 and no cursor, although that owner may have renewed it. A watch could send a settled empty page. The Go client did the same at its second try.

**Cause.** `Answer.dropExpired` failed only if nothing was left, and the watch discarded even that error.

**Fix.** An answer without a cursor that loses a record becomes a time-out with the reason `just_expired`, and has the others as unconfirmed records. A line of a list already did. The client asks once more first, now also if nothing is left.

**What is left.** A page with a cursor still only drops the record, and the rest of that walk does not come back to its owner. The API cannot move a cursor back, since only the core knows what is in it.

**Tests.** `TestAWatchSendsNoSettledPageThatHasLostARecordOnItsWay`, `TestARecordThatExpiresBeforeTheReplyIsWrittenIsLeftOut` and `TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut` in `internal/gateway/api`. The last two had expected the partial answer.

**Cost.** A lookup whose record expires within that moment gets 504.
