# With 12 of 20 members' disks full, a publish timed out

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Eight members signed, which among 20 is enough, and the call ended after a minute with "timed out". So it did when only seven could sign.

**Cause.** A publisher passes over at most 11 members, to allow for one that it does not list. And it asked those who had no room again and again, until its time was up.

**Fix.** Where the network and all the names that were given come to at most 20, any eight receipts will do, once the silent have had their tries. A member that has no room is not asked again in that offer, and the error counts those. If they are 13, the call ends without trying again, which took about 10 s.

**Test.** `TestAPublishAmongFullDisksIsSavedIfEightOfTwentySignAndElseSaysWhyAtOnce` in `internal/dht`.

**Cost.** None. Among more than 20 members the margin of one stays.

**With 2 of 3 members off,** a publish takes 11 s and does not say that the record can be found. That is no bug. The member has only its own receipt, and hears just what it would if its link were down, when
[saying so is false](p8-findable-on-own-receipt.md). `TestAMemberThatIsCutOffDoesNotCallItsRecordFindable` is that history. The 11 s are a wait for anyone to call.
