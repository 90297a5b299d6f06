# R6: a member whose link was down answered from its own store

**Found by** the testers of networks and of the clients, on real processes.

**How it showed.** A minute after its link went down, a member returned old versions and withdrawn records, and said not-found for saved keys, all as settled.

**Cause.** To such a member everyone else looks dead, and one survivor is enough to settle a lookup. It was that survivor itself.

**Fix.** A peer's own answer settles no lookup, nor any offer, unless some request that it has sent since has had a prompt reply, or it knows of no other member (`lookup.Link`). The last member of a network has only clients to hear from, so
it pings the last three peers that asked it something. A request alone is not enough, since a link can fail in one direction.

A member also went on speaking for its keys after the cut, until its first reply came. It now falls behind at the first request from a member. One from a client may still be answered, since that is all that the last member ever gets.

**Tests.** `TestAMemberWhoseLinkIsDownSettlesNothing` and `TestAMemberThatWasCutOffSpeaksForNoKeyFromTheFirstRequestOn`. `TestTheLastMemberThatAClientStillReachesGoesOnServing` guards the other side.

**Cost.** The last member's own lookups take one patience more. If no client is up either, they time out, since it cannot tell that from a link that is down. That is open, since its records are then not found: `TestTheLastMemberFindsWhatItHoldsThoughNobodyElseIsLeft` is the twin of the first test above, and is expected to fail.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
