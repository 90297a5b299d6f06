# A withdrawal that was numbered too low still lost, unless three fifths of the members were silent

**Found by** a tester of publishing, on real processes. [The first fix](x-withdrawal-numbered-too-low.md) had left it.

**How it showed.** The same story, with 27 holders of 48 members off, or in half of a partition. The owner ran on, and readers got the withdrawn offer.

**Cause.** The owner asks only those absent holders for whom it keeps hints. It kept none if 13 members had signed and under three fifths were silent, since that rule is about Sybils.

**Fix.** For a version that a forgotten one could outrank, it keeps hints whenever 8 members were silent. Fewer cannot have saved a version by themselves.

**Test.** `TestAWithdrawalThatWasNumberedTooLowInHalfOfANetworkIsSignedAgain` in `internal/dht` failed before.

**Cost.** After a start, an owner more often has hints: one Ping in 2 s for up to three hours, and two requests for each key and returning holder. Their bounds are the same, and so is what the first page says is left.
