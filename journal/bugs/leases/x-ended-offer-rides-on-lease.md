# X: an offer that had run out was still returned beside a lease

**Found by** a model that tested the clients on real processes.

**How it showed.** A user provided a key for 20 s while a client announced it, and switched the node off. A reader was given the offer's address 85 s later, as good for 40 minutes.

**Cause.** A record expires with the last of its claims, and only a running owner took the others out.

**Fix.** Readers leave out the addresses of a claim whose own end has come, which is in the signed bytes. The signed record is returned unchanged. A model that tested this found that a lease which a sleep had put off was then left out too. So such a lease is now signed again, as `TestALeaseThatIsPutOffIsSignedAgainThoughItsRecordOutlastsIt` shows.

**Cost.** None. A renewed offer has no end of its own, and two programs behind one gateway share a claim, so those still last as long as the record or the claim once their node is off.

**Test.** `TestAnAnswerLacksAnOfferThatHasRunOutBeforeItsRecord`.
