# Time ended a newcomer's doubt, and its hearing of its bootstrap peers

**Found by** a model that read the rules for newcomers.

**How it showed.** On virtual time, a newcomer that listed 11 of its link's 22 members, and heard two of its six bootstrap peers, called a record saved on an island after 150 minutes. Another had waited three hours for its one honest bootstrap peer, and said "not found" for a saved key just after that peer had answered.

**Cause.** After 150 minutes of running, a short list counted as that of a network which has shrunk. Bootstrap peers also stopped guiding lookups 150 minutes after the start, even if the doubt had only just ended.

**Fix.** Both timers that ended a doubt are deleted. Bootstrap peers guide lookups for 150 minutes from the end of the doubt.

**Cost.** With an old link whose maker and founders are off, a newcomer to a network that has lost over a quarter of its members may wait until it has a new link, or more are on. `Introduction.Left` is replaced by `Waiting`.

**Tests.** `TestNoTimeMakesUpForAShortListAndSilentBootstrapPeers` and `TestANewcomerThatHasWaitedForHoursHearsOutItsOneHonestBootstrapPeer`. Both failed before.
