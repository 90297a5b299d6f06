# Q3: a timer ended a lookup with the liars' answer

**Found by** a model that reviewed the core, on virtual time.

**How it showed.** With 14 liars among 70 members, and honest peers 12 s late, lookups settled without the saved record and without a cursor.

**Cause and fix.** Six rules let time stand in for evidence.

| Rule | Now |
|---|---|
| At the deadline a lookup settled if all that it was shown was under a minute old. A liar can sign such a record. The deadline also skipped the leads and the tries | The deadline needs the same evidence as any other end |
| The share of the controls who had to answer fell with the lookup's age. That was for Sybils who answer polls and nothing else | The bar stands. Silent controls are pinged, and those who answer only that are taken off it |
| After 3 s the polls were taken to have shown any overload, whether or not any had been made | It takes 16 new polls |
| A busy home was passed over after one more round | It is not, unless 10 replicas have answered |
| A quorum cut the wait for the other members short, also on a second try | Each has its whole wait |
| A round of follow-ups left three stragglers behind | Each has its whole wait |

Deleting the reader's measured wait altogether was tried. Where the median round trip is 240 ms that wait is longer than a patience, and without it the simulated chance of a stale answer rose from 2 to 10 in a million. So it stays, and is never under a patience.

**Cost.** A lookup with a silent member takes up to 80 ms longer. In the half minute after most members have left, a record that is under a minute old times out like any other.

**What was left** was [a far copy beside a busy member](q3-far-copy-beside-a-busy-member.md).

**Tests.** `TestALiarsOwnFreshRecordDoesNotSettleALookup` in `internal/dht`. In `lookup`, `silence_test.go`, `TestAQuickQuorumTakesNoTimeFromTheOthers` and `TestASlowReplyThatMakesUpTheQuorumDoesNotCutTheSecondTryShort`.
