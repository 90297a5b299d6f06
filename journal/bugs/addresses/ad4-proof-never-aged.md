# A member whose forwarding was lost served for good

**Found by** a model that tested homes and routers on real nodes: `reaching/lost-forward-never-noticed`.

**How it showed.** Behind a router that admits every port of a host that was sent to, a member that newcomers could not reach still signed the eighth receipt.

**Cause.** One stranger's visit was a proof for as long as the address stood, also across restarts, and no failure counted against it.

**Fix.** After an hour or a restart, the member again asks for clients' knocks. The proof falls when more hosts have failed than a fifth of the members, at least 2 and at most 16, each on the word of a different member.

**What failed.** At first every probe asked for a client. All helpers named the same blocked one, and 24 probes without a knock shut an open member. Now those probes do not count, and a round without a knock is followed by ordinary ones.

**Cost.** Such a member sends a round of probes each minute, and not every five. Liars had no hold on a proven member. Now that many hosts who refuse to knock make it step down, unless a stranger has got in within the hour. It serves again when one does.
One failing stranger alone is never enough, so a lost forwarding can still go unnoticed in a community that nobody joins.

**Tests.** `TestAProofOfBeingReachableAges` and `TestNeitherOneBlockedClientNorOneLiarOverturnsAnAgedProof`.
