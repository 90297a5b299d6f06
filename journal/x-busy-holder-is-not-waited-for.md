# Newcomers do not wait for a holder that is too busy to say what it owes (partly fixed)

The fix for [members who stayed unsure](x-unsure-for-too-long.md) caused this.

**Found by** a tester of that fix, on real processes.

**How it showed.** 70 members joined the one holder of 5,000 records, at the default upload cap and under 45 lookups a second. Nothing failed, and saved keys gave 404 for 40 to 70 s. Before that fix they only timed out.

**Cause.** A newcomer calls the roll once. The holder with most to hand over is the likeliest to drop that call or say "busy", and is then not asked again whether it owes anything. In a run with logging, 70 calls on it ended so, and only 8 showed that it owed.
Most newcomers waited for it only as for any busy neighbour, which is now 15 s.

**Fix.** A newcomer waits for a member that has said "busy" to its call, or whose session has not ended, until that member says whether it owes anything.

**Test.** `TestANewcomerWaitsForAHolderThatWasTooBusyToSayWhatItOwes` failed before. In one run of the tester's script 2 of 1,070 lookups gave 404, where the tester had 50 and 141 in longer runs. So the script still fails.

**Cost.** A liar who only says "busy" can keep a newcomer unsure for 10 minutes, as one who says that it owes already could.

**What is left.** A holder that only drops the call, and shares no keys with the newcomer, is still not waited for. `TestANewcomerIsUnsureThoughAHolderHasMissedItsRollCall` is expected to fail on that.
