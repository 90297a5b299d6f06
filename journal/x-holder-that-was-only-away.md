# A short pause of a holder made newcomers say that saved keys had nothing

The fix for [members who stayed unsure](x-unsure-for-too-long.md) caused this.

**Found by** a tester of that fix, on real processes.

**How it showed.** A community grew from 9 to 70 while its last first member handed over 5,000 records. That member was paused for 10 s. Once it was back, up to 40% of the saved keys gave 404, some for 98 s.

**Cause.** A holder that missed three requests was taken to have left, and was never asked again. So was one that had just restarted, and did not know yet what it owed.

**Fix, in part.** The newcomer sits out 15 more seconds of silence. It remembers such a holder for as long as it would have waited. It calls on a silent one every few seconds, and on any that offers it copies. If the holder says that it has more, the newcomer is unsure again.

**Test.** `TestANewcomerWaitsAgainForAHolderThatWasOnlyAway` failed before. The tester's script passed once with a pause. With a cut of 10 s it passed once, after a fix for [another cause](x-busy-holder-is-not-waited-for.md).

**Cost.** Those calls, for 10 minutes at most. A liar gains no more time than it had by answering.

**What is left.** Once the only holder has been away for about 20 s, and until a few seconds after it is back, a key that it has yet to hand over is "not found". To wait through its silence would bring back the 10 minutes of time-outs after any holder has left.
