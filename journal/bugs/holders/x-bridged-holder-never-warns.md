# A holder that reached both sides of a partition warned nobody

**Found by** a tester of [the fix for needless warnings](x-warnings-without-absence.md), on real processes. That fix caused it.

**How it showed.** Among 27 members, 8 could not reach 18 others. One more, at the least cap, reached all. The 8 saved 2,400 keys and 200 updates, and were killed.
From a minute after the healing, 57 of 1,800 lookups of saved keys gave 404, and 28 an old version. A build from before that fix gave none.

**Cause.** A holder warned only of copies that it had kept while it was apart, as when a third of its neighbours were silent. This one never was.
Those who lacked the copies had been out of the owners' reach, not of its own. And the other signers need be only seven, however large the home.

**Fix.** That condition is gone. Any other owner's copy that its home lacks is a reason to warn. A holder's own records still count only if others have signed for them.
A holder whose cap is full looked for such copies only after it had been apart, which was the same mistake. Now it always does.

Counting seven silent neighbours as being apart lost on paper. A signer can also lie, lose its disk, or leave without the holder trying it in time.

**Tests.** `TestAHolderThatReachedBothSidesOfAPartitionIsWaitedFor` in `replication` and `TestAHolderWhoseCapIsFullIsWaitedForThoughItReachedBothSides` in `internal/dht` failed before.
The second had 260 wrong answers in 601 simulated lookups, and has none now. The tester's script had none in 2,700, twice. The holder had under 1,000 records in those runs, against 1,591 and 2,405 in the failing ones. But the members doubted from the first seconds, as they had not there.

**Cost.** No format changes. [An outsider](x-warnings-without-absence.md) can again have honest members warn everyone, so that keys without records time out while it goes on. Three tests of that are now expected to fail.
A holder whose cap is full sends one more datagram every 10 s, and goes through its store for it. If it finds that a home lacks a copy, also an outsider's, it hands over all that it has, with a quarter of its cap or more.

Doubt after an overload may last longer. 26 members at the least cap were given libraries and 130 lookups a second, and 6 slept for 40 s. In the 100 calm seconds after, 295 of 300 lookups of keys without records timed out, in one run on a busy machine.
It was 124 and 195 just before this fix, and 0 and 21 before the one that it undoes. All 300 lookups of saved keys were right. The cause has not been traced.
`TestAnOverloadInWhichSomeMembersSleptLeavesNobodyInDoubt` in `internal/dht` is expected to fail. Half a minute after that load, 13 of its 26 lookups time out, and none if nobody has slept. In simulation the doubt ends within a minute, so the test shows only its start.
