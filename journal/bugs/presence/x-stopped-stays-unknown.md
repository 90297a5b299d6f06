# After most members had stopped, some stopped owners stayed unknown (open)

**Found by** a tester of the core, on real processes.

**How it showed.** 18 of 30 members and 10 owners stopped. At 150 s a fifth of the answers still had `online: null`, though a stopped node is to be offline within 65 s. No answer was wrong.

**Cause.** It takes denials from a third of an owner's listed witnesses, and the dead stay listed for half an hour.

**Why it is open.** If only those who answer counted, a few Sybils would be enough to have a running owner called offline whenever its honest witnesses are silent to the reader. That would trade a missing answer for a wrong one, and was not tried.

**Test.** `TestOwnersWhoStopWithMostOfTheirWitnessesAreOffline` in `internal/dht` is expected to fail.
