# A withdrawal that was numbered too low still lost, unless three fifths of the members were silent

**Found by** a tester of publishing, on real processes. [The first fix](x-withdrawal-numbered-too-low.md) had left it.

**How it showed.** The same story, with 27 holders of 48 members off, or in half of a partition. The owner ran on, and readers got the withdrawn offer.

**Cause.** The owner asks only those absent holders for whom it keeps hints. It kept none if 13 members had signed and under three fifths were silent, since that rule is about Sybils.

**Fix.** For a version that it has signed within 10 minutes of a start on an empty disk, it keeps hints for every member that was silent. The time of that start is kept on disk, so this holds across restarts.

Doing so after any start, whenever 8 members were silent, was tried first. In simulation a fifth of Sybils and a few slow members met that all the time, with no disk lost.
That traffic also changed the course of kept seed 783 into [a history that no fix can reach](../lookups/r12-no-path.md#what-still-fails-by-chance).

**Test.** `TestAWithdrawalThatWasNumberedTooLowInHalfOfANetworkIsSignedAgain` in `internal/dht` failed before.

**Cost.** After a lost disk, one Ping in 2 s for up to three hours, and two requests for each key and returning holder. One more field in the address record's entry on disk, which earlier releases ignore.

**What is left.** All that the first page says. An owner that is back on a backup cannot tell that from an ordinary start, so it still asks only if three fifths were silent.
`TestAWithdrawalThatWasNumberedTooLowOnABackupIsSignedAgain` is expected to fail.
