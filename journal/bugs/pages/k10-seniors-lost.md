# K10: a key's first providers lost their places for good

**Found by** testers of clients' histories and of lying peers, on real processes. The third way was known from the simulator.

**How it showed.** In three ways.

1. Beside 2,000 keys with two owners each, a popular key lost half of its seniors once its holders had been replaced, with nobody lying.
2. After the holders of a young key had restarted, one liar among 17 made itself its first provider everywhere.
3. Where half of a home lies, new holders believe the liars, and then vote with them.

**Cause.** Which keys were still to be asked about was a queue of 1,024 in memory. A key that found no room was never asked about, and its holder gave the order in which repair had brought the owners as the true one.
How an owner had come was not on disk either, so a restart made a holder doubt what it had seen for itself. And a poll took the majority of however few had answered.

**Fix.** The first two ways are fixed, in `replication/heir.go`.

- Each copy's arrival is on disk, and what is still to be asked follows from that. Such a key's order is given to nobody. Keys with the most owners are asked about first.
- A poll needs three voters, unless there are no more members. After three that had too few, the holder goes by its own order.
- Liars always vote, so a minority of those who answer is believed only by a holder that has had the key by repair alone.
- A poll moves only the owners that came while the key was new to the holder, and none behind an owner that came after that.
- If most of the home does not know, the holders who [handed the key over](../holders/k1-stranded-copies.md) are asked too. Otherwise growth would have lost every order.

**Tests.** In `replication/heir_test.go`, these failed before the fix: `TestTheSeniorsOfAPopularKeyOutlastTheirHoldersBesideThousandsOfSharedKeys`, `TestWhoCameFirstIsNotForgottenInARestart`, `TestNoSingleVoterDecidesWhoCameFirst`,
`TestAHolderThatHasYetToLearnTheOrderStillSaysSoAfterARestart` and `TestWhoCameFirstIsHandedOverWithAKey`.

**Cost.** No format changes: the arrival is kept in the sender's field, which only salted copies use. Those, and the copies of earlier releases, count as being in the right order when they are loaded. A holder goes through its store once for
each poll, and every 10 seconds while the store changes. The order of a key that only one or two holders knew is lost when they hand it over.

**A fourth way** was found by reading. Holders who were unsure when a key was born could not know that its first owner was the first, and never settled that. They then gave no order to a home that was all new.
Once a holder is sure of such a key, and it has more owners than are seniors, it now polls the home, which costs one poll. `TestWhoCameFirstIsHandedOverWithAKeyThatWasBornAmongTheUnsure` failed before.

**A fifth way,** [when most holders come back on empty disks](x-empty-disks-lose-seniors.md), has its own page. So has a sixth, [when they have been away](x-absent-holders-lose-seniors.md).

**Still open.** The third way. A newcomer who hears 13 members give one order and 11 another sees the same whichever side lies. Nothing in a record can settle it, since an owner can date its record as it likes, and liars can sign receipts
of any date. [The designs that were tried](../../pages.md) all lose to such a majority. `TestAHomeThatIsMostlyHonestGivesANewHolderTheTrueOrder` and `TestAHomeThatIsMostlyLiarsMisleadsANewHolder` are that one history, and the second is expected to fail. So no fix is possible. `old-providers` still misses its 99.9%: 97.4% with the fixes of K1, K4, K10 and K11, and 97.6% without (simulated, seed 41). At its sevenfold churn, repair went from 849 to 1,668 B/s. Which fix costs that was not traced.

With a warm-up of 40 minutes that scenario also shows 2 or 3 `lost` and an `unfair`, which 3bba735 did not. It is the same key and the same third way: 10 of its 28 closest members are Sybils, and both builds leave 3 or 4 of its ten seniors off most pages (148 and 156 lookups).
A signer of the first minute is still up so early, so the checker follows those lookups up, and whether a minute of follow-ups draws the owner in the lottery is chance.
