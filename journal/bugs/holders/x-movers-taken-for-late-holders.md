# After members had moved, lookups timed out for 20 seconds

**Found by** a tester who checked a record of all requests, on real processes. It was caused by [the fix for holders who are listed late](x-roll-call-misses-holder.md).

**How it showed.** 9 of 36 members restarted at new addresses, with their disks. For about 20 s, keys without records and later pages timed out as unsure, or took over 5 s. That was 4 to 15% of all lookups in the run.
Builds of the commits in between showed it first at 9045c0f.

**Cause.** The lists reported a member that had moved just as they did one that was new. So everyone who had lately caught up took it for a holder that the roll call had missed, and was unsure of all keys until it had compared with it.
That was 26 sessions at once with each of nine members who were catching up themselves, and meanwhile readers asked all the rings.

The same place had the opposite mistake. A holder that really was waited for went on being asked at the address that it had left, until it was given up on. Its keys were then denied.

**Fix.** The lists tell a move from a new member (`Members.Moved`). The roll call has had its turn with one that moves, so it is treated like one that answers again. What it is still owed for is asked at its new address (`creditor.follow`).
A member that had lapsed, or that had no address in our IP version, counts as new.

**Tests.** `TestMembersWhoMoveLeaveTheRestSure` in `internal/dht` and `TestAHolderThatHasMovedIsAskedAtItsNewAddress` in `replication` failed before. The tester's script passes with three seeds.

**Cost.** None is known. A liar can no longer renew its neighbours' doubt by moving.
