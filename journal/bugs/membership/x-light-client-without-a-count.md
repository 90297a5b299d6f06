# A light client without a usable count trusted whoever answered

**Found by** a model that read the rules for newcomers.

**How it showed.** On virtual time, a light client with a link to 12 members said "not found" for a saved key on the word of two who knew only each other. So did one with no count, three such bootstrap peers and a dead honest one.

**Cause.** The fix for S2 had left out light clients. With a count under 16 they had no doubt at all.

**Fix.** Unless a founder or the link's maker answers, a quarter of a small count must answer each lookup, as a node must list. Without a count, each bootstrap peer must have answered once.

**Cost.** A light client has no lists in which to find a silent bootstrap peer. So without a link, one that is blocked from it stops it. Its error says so.

**Tests.** `TestALightClientWithALinkToADozenMembersDoesNotTakeTwoForAll` and `TestALightClientWithoutACountWaitsForEachPeerThatItWasGiven`.
