# Members who came back said "not found" while all of a record's holders slept

**Found by** a model that tested the fixes to lookups, on real processes.

**How it showed.** 11 of 20 members stopped, and a record was saved on the other 9. Those were paused, and the 11 came back with their disks. 41 of 55 lookups gave "not found".

**Cause.** A member that had its disk was sure once it had compared with those who answered. But the silent were a whole quorum, and nobody who answered had been there.

**Fix.** A member that finds no neighbour who has stayed is unsure of a key while 8 of its listed holders have not answered since its return. It tells its neighbours so, or those who return later would take it for one who has stayed.

**Cost.** If a whole home restarts and 8 of it stay off, its keys without records time out until those lapse, which takes up to about half an hour.

**What is left.** Once the sleepers have lapsed they count as dead, and the key is "not found". One liar who says that it has stayed has the same effect.

**Test.** `TestMembersWhoComeBackDenyNoKeyThatWasSavedOnThoseWhoNowSleep` in `internal/dht`.
