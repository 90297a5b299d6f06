# Newcomers did not wait for a holder that was too busy to say what it owed

The fix for [members who stayed unsure](x-unsure-for-too-long.md) caused this.

**Found by** a tester of that fix, on real processes.

**How it showed.** 70 members joined the one holder of 5,000 records, at the default upload cap and under 45 lookups a second. Nothing failed, and saved keys gave 404 for 40 to 70 s. Before that fix they only timed out.

**Cause.** A newcomer calls the roll once. The holder with most to hand over is the likeliest to drop that call or say "busy", and is then not asked again whether it owes anything. In a run with logging, 70 calls on it ended so, and only 8 showed that it owed.
Most newcomers waited for it only as for any busy neighbour, which is now 15 s.

**Fix.** A newcomer waits a minute for a member that has said "busy" to its call, or whose session has not ended, and longer once that has [named what it has](x-one-doubt-for-all-keys.md).
That alone left 2 lookups in 1,070. Three more gaps were found by reading, and closed. A holder that dropped the call was not called again. One that had missed any earlier request was not called at all.
And one whose radius shrank between the call and the session showed the copies in between in neither.
At the least upload cap a holder can go minutes without serving a call. So a newcomer waits for as long as one says "busy" that it joined through, or that has said that it owes.

**Tests.** `TestNewcomersWaitForAHolderThatWasTooBusyToSayWhatItOwes`, `TestNewcomersWaitForAHolderThatDropsHalfOfItsRequests` and `TestANewcomerIsUnsureThoughAHolderHasMissedItsRollCall`. The tester's script passes.

**Cost.** Where most of a home is new, a liar who only says "busy" keeps it unsure for a minute, and a member who is gone for 6 seconds.
