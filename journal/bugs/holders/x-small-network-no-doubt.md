# In a small network nobody waited for a holder from beyond a partition

**Found by** a tester of [the hand-over](x-homes-that-did-not-lag.md), on real processes.

**How it showed.** Among 24 members, one at the default cap was the only holder of 4,400 records when a partition ended. Under bursts of reads, 35 to 58% of lookups gave 404 or an old version, for as long as anyone watched.

**Cause.** Members doubt once a holder has sent them a sample, and it sent samples only when its strays were wanted. In a small network it has no strays: everything lies within its radius, and leaves it only when neighbours pull.
So all were sure, and an answer was right only if the holder had time for that reader.

**Fix.** `replication/herald.go`. A holder warns the members whenever it finds that a home lacks much, however its copies leave it.

- It counts what is pulled in routine sessions by members to whom the owners should have sent it. After 24 copies in about 10 s, it asks the home of the last one who has that.
- It asks one member, and then twice as many in each turn, and stops once a third have the copy. Otherwise those who lack it get it as their sample, and all other members one that is drawn for them.
- That can happen again every 10 s, so a member that has lost its doubt gets it back.

Having a member doubt whenever a session brings it much lost on paper. That is also so during every large publish, and when the halves of a network meet, where readers hear enough holders and doubt would only add to the load.

A holder that sends a sample is asked about the order of its keys' owners, in a second turn of a poll. That turn is now left out if all such holders were asked in the first.

**Tests.** `TestAHolderFromBeyondAPartitionIsWaitedForInASmallNetwork` failed before. `TestTheHalvesOfASmallNetworkDoNotAlarmEachOther` guards the other side. The tester's script had 580 wrong answers in 1,440 before, and none after.

**Cost.** No format changes. One request for every 24 such copies that are pulled, and up to 24 with as many samples every 10 s while a home lacks much. In that script a burst of 360 lookups now takes 6 to 14 s, since readers insist on the holder. Keys without records time out until the hand-over ends.
Liars who say that they have the copy can end one survey, and the next begins 24 copies later. To cause samples they must be two thirds of a home, or store records [on one holder alone](x-warnings-without-absence.md).

**What is left.** Where over a third of a home has the records, nobody doubts, and a reader must hear one of those. A holder of fewer than 24 copies is not waited for, and is pulled dry within seconds.
