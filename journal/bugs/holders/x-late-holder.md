# A holder that came on after the others was not waited for

**Found by** a tester of [the hand-over](x-one-doubt-for-all-keys.md), on real processes.

**How it showed.** 45 members came back after a night, and then the only holder of 5,000 keys, all at the least upload cap. For four minutes 1% of lookups gave 404, and about as many an old version.

**Cause.** A member went after holders only at the end of its catching up, and for 10 minutes from then if its neighbours were unsettled. Members who come back together settle within seconds, so most never asked the late holder what it had.
Its strays came at the pace of its sweep. What lay within its own radius came only when a neighbour happened to compare with it and was not turned away, and readers do not ask it for the outer seventh of that. That was the part that did not shrink.

**Fix.** A record that was signed before a member caught up, and that it gets only later, proves that it has missed a holder. It then goes after the sender as it would have at the time, unless it had compared with that one.

- The 10 minutes for which a holder that has shown records is believed are now a budget, which is spent only while one is. So it is still there hours later. Each such record adds 0.2 s, so a hand-over that moves is waited for to its end.
- A holder that finds a home lacking most of an offer first gives one copy to every member of its zone that it has any for. So homes that its sweep will reach last, and those too far for a roll call, know within seconds.
- Readers now look for the holder beyond the home also for keys that the home has nothing of. They used to read the home five times, and time out.

| The same on virtual time, with the holder 15 minutes late. 900 lookups from a minute after it started | Before | After |
|---|---|---|
| Not found, or old | 149 | 0 |
| Timed out or refused | 0 | about 60 |

**Tests.** `TestAHolderThatComesOnLongAfterTheOthersIsWaitedFor` in `internal/dht`, and `TestEveryHomeLearnsAtOnceThatAHolderHasMuchForIt` and `TestAHandOverIsWaitedForAsLongAsItsRecordsKeepComing` in `replication`, failed before.
`TestALiarThatSendsFewRecordsUsesUpAMembersDoubt` guards the budget. The tester's script had 22 wrong answers before, and none after, in one run each.

**What is left.** Members learn of the holder only once it is listed and has sent them a record. That took 10 s among 46 members at the default cap, and 20 s among 160 at the least (simulated). Until then they answer as they did while it was off.
So do members who come back to a holder that has been on alone. `TestMembersWhoHaveJustComeBackSettleNothingBeforeTheHolderIsListed` is expected to fail.

**Cost.** No format changes. A first pass is about 600 bytes for each member, at most once in two minutes. A liar who signs backdated records can make a settled home unsure, which it could not before: for 10 minutes until most
of the home has been replaced or has restarted, or for as long as it gets five new records a second stored on each. Keys without records then time out, and lookups ask more members. Saved keys are still found.

Since then [each holder has its own 10 minutes](x-doubt-used-up.md).

## The holder's first seconds

**How it showed.** For 10 to 25 s after such a holder had started, lookups still gave 404 or old versions. The same tester saw it on real processes.

**Cause.** The first sweep waited for a tick, up to 10 s. The copies for the unaware then took two round trips each, in the same queue as the holder's own catching up, and behind the parcels that were under way.
And a member that got its copy before the holder's announcement did nothing about it.

**Fix.** The first sweep begins as soon as the peer knows its radius. Those copies are sent unasked, and ahead of all repair. A member remembers up to 32 unlisted senders, and goes after each once it is listed.

| On virtual time, one run each. When the last 404 was asked for, after the holder's start | Before | After |
|---|---|---|
| 45 members at the least cap | 17 s | 2 s |
| 141 members at the default cap | 22 s | 3 s |

**Test.** `TestHomesStopDenyingWithinSecondsOfALateHoldersStart` in `replication` failed before.

**Cost.** Those copies count as table traffic, and can hold up the holder's gossip for as long as they take at half of its cap. The lookups that were wrong now mostly time out: at the least cap, over half of all for 12 s.

**What is left.** Until the holder's first datagram reaches a home, that home sees just what it would if there were no holder.

## Newcomers took each other for late holders

`TestNewcomersWaitForAHolderThatIsAwayOrBusy` failed on other dice, with one member unsure long after the hand-over. "Unless it had compared with that one" left out the neighbours who had had no records from anywhere at the time.
So in a home of newcomers each ordinary repair of an older record made a member doubt all its keys for a second, and could use up its budget of doubt. They now count as compared with.
`TestNewcomersWhoHaveComparedDoNotTakeEachOtherForMissedHolders` failed before. It costs nothing.
