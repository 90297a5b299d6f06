# A partition that ended in two steps left members unaware of a holder

**Found by** a tester of [the hand-over](x-homes-that-did-not-lag.md), on real processes.

**How it showed.** Among 90 members, the only holder of 5,400 records reached 30 of them first, and all 25 s later. From 62 to 82 s after that, 35 to 49% of lookups gave 404 or an old version.

**Cause.** A sample was sent once. Those for the members who were still cut off were lost, and the next pass was two minutes away. A lost datagram or a "busy" did the same to one member.

**Fix.** A member counts as warned only once it has acknowledged a sample. Until the next pass is due, one that has not gets another as soon as it is heard from again.
Four more are tried every 10 s, and four for each who then answers, so a side that has come back is soon through.

**Test.** `TestMembersWhomASampleDidNotReachGetAnother` in `replication` failed before. The tester's script passes.

**Cost.** Up to 48 more samples in a pass for members who are dead, and four for each who answers late.
