# A slow survivor that had missed one request was not waited for

**Found by** `TestASlowSurvivorAmongLiarsIsWaitedFor`, when other changes rolled its dice again.

**How it showed.** The last honest member has a round trip of 2.8 s, and liars say that they hold nothing. A lookup gave "not found" after 2.1 s.
It did in 2 of 60 simulated networks, and in 1 of 60 before those changes.

**Cause.** A reader without a quorum [waited 3 s](x-slow-holder-never-heard.md) only for a member that had missed nothing. A comparison of lists gives up on its partner after under a second, and that counts as a miss.
So does a lost datagram. After one miss the lookup made up the five that it needs with tries of its own, none of which could have been answered yet.

**Fix.** `lookup.allTried` waits the 3 s unless the member's earlier misses are enough by themselves.

**Test.** `TestASlowSurvivorThatHasMissedAFewRequestsIsStillWaitedFor` in `internal/dht` failed before. The first test's history now passes in 200 of 200 networks. In 21 of those the survivor had such a miss.

**Cost.** A lookup without a quorum takes 3 s, and not about 2, while a silent member has one to four misses. One such lookup gives it five.

**The same in another zone.** A reader keeps no track of the misses of members whom it does not list, and gave those no 3 s at all. With a quarter of the members left, it settled after 1.8 s without a survivor that took 2 s (simulated).
It now gives the members of a mostly silent home their 3 s before it says that a key has nothing. `TestASlowSurvivorInAnotherZoneIsHeardBeforeAKeyIsSaidToHaveNothing` in `lookup` failed before.
In such a home a lookup of a key without records takes about 3 s, and not 2.

**What is left.** If the others there have shown a version, the reader does not wait, and that version may be older. To wait would make every lookup in a large network take over 3 s for half an hour after a disaster, since none learns from another who is dead.
`TestASlowSurvivorInAnotherZoneIsHeardThoughOthersHaveShownAVersion` is expected to fail.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
