# R6: while a whole home caught up, one liar had its records called not found

**Found by** the soak, in simulation: seed 1001099.

**How it showed.** A key's holders came back with their disks, and took a minute to catch up at the least upload cap. Meanwhile readers were told "not found", though 17 members had said that they had a copy which they could not show yet.

**Cause.** One Sybil answered as a replica, and said that there was nothing. The word of members who are catching up counted only if few members had answered at all, and here nearly all had.

**Fix.** It counts whenever the replicas are so few that they may all be Sybils. The page then has a cursor, or the lookup times out.

**Test.** `TestOneLiarCannotHaveARecordCalledMissingWhileItsHomeCatchesUp` in `internal/dht`.

**Cost.** While most of a home is catching up, one liar can make lookups of keys without records time out.
