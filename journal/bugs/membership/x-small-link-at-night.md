# A link to a dozen members failed while four were on

**Found by** a model that tested the fixes to readers and newcomers.

**How it showed.** Newcomers timed out and stayed unlisted, though some of the link's peers answered. No release had this bug.

**Cause.** The fix for [S2](s2-only-liars-answer.md) held a count of under 16 to two fifths, where it had been held to nothing.

**Fix.** A quarter will do, which is still more than the Sybils' share.

**Cost.** With under a quarter on, and neither a founder nor the link's maker, a newcomer still waits.

**Tests.** `TestALinkToADozenMembersWorksWhileFourAreOn`.
