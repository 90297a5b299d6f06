# If the node was off when Kubo's round began, all of Kubo's files vanished for 20 hours

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** Kubo got "connection refused" and noted its round as made. Two hours later the leases lapsed.

**Cause.** Leases were carried over only for a call that had reached the router and failed.

**Fix.** At a start, a program with a lease that is over 22 hours old has its live leases carried over, once.

**Test.** `TestARoundThatCameWhileTheNodeWasOffIsMadeUpForOnce` in `ipfs` failed before.

**Cost.** A Kubo that has gone can stay published for a day more. This missed several cases, and [has been replaced](x-missed-round-not-made-up.md).
