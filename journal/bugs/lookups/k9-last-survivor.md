# K9: the last surviving signer was passed over

**Found by** a tester who played the liars, on real processes, and the soak.

**How it showed.** One member who answered "busy" kept a record from being found for as long as it liked, though its signer showed it to every reader. In soak seed 10357 a reader returned the Sybils' old version while the one honest survivor was up.

**Cause.** There were four.

- Copies from far beyond a home did not count while any member of it said that it was busy.
- A silent member was passed over after three tries, which at 3% loss misses a live one once in 4,000 lookups.
- Where most members are silent, more are asked in their place. Sybils alone then made a quorum, after two tries.
- A relay does not answer if the member behind it is silent, and that was held against the relay. The survivor is the only relay that tries, so it was always marked as silent.

**Fix.** Busy members now get the whole of a lookup's time. At its end only a quorum of them holds far copies off, so a liar gains 8 s and no more. A reader passes over a member whom it lists only after five misses in a row, counting those of earlier lookups, and does so too when those who have answered could all be Sybils. A relay's silence counts for nothing.

One busy member in a home that is otherwise silent for 8 s looks the same whether it is a liar among the dead or honest among the starved. The brief's promise to find a survivor decides it. `TestCopiesFromFarBeyondAHomeSettleNothingWhileItIsOverloaded` demanded the opposite, and now has a quorum of busy members.

**Test.** `TestOneBusyMemberHoldsOffCopiesFromFarBeyondItsHomeUntilTheDeadlineAndNoLonger` in `internal/dht/lookup`, and `TestTheLastSurvivorIsNotPassedOverForAFewLostRequests` in `internal/dht`.

**Cost.** The first lookups after a collapse take up to two rounds more. Members of other zones still get three tries.

**What is left.** Ten busy members in the home itself now hold far copies off too, which the brief's Sybils manage in one home of 40. With fewer, and no other sign of overload, a far copy is returned after 8 s, and may be an older version.
The page then counts as unsure, so it is neither "not found" nor passed off as whole. `TestCopiesFromFarBeyondAHomeSettleNothingWhileAQuarterOfItIsBusy` is expected to fail.
No fix is possible. Six Sybils who say "busy" in a dead home send the same packets as six honest members of a starved one, and chance puts six in a third of all homes. To wait for them would let them hide the survivor there for good.
That was tried: with a quarter in place of ten, that test passes and `TestTheBusySybilsOfADeadHomeDoNotHideAFarSurvivor`, which is the same history, fails.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
