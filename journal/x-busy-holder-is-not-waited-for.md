# Newcomers do not wait for a holder that is too busy to say what it owes (open)

The fix for [members who stayed unsure](x-unsure-for-too-long.md) caused this.

**Found by** a tester of that fix, on real processes.

**How it showed.** 70 members joined the one holder of 5,000 records, at the default upload cap and under 45 lookups a second. Nothing failed, and saved keys gave 404 for 40 to 70 s. Before that fix they only timed out.

**Cause.** A newcomer calls the roll once. The holder with most to hand over is the likeliest to drop that call or say "busy", and is then not asked again whether it owes anything. In a run with logging, 70 calls on it ended so, and only 8 showed that it owed.
Most newcomers waited for it only as for any busy neighbour, which is now 15 s.

**Test.** `TestANewcomerWaitsForAHolderThatWasTooBusyToSayWhatItOwes` is expected to fail.
