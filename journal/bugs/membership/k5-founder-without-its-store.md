# K5: a founder that lost its store served as a network of one

**Found by** testers of the network and of the operator's tools, on real processes.

**How it showed.** A founder's network file names no other peer. Started without its store, it served within a second, and said "not found" for every saved key for up to 20 minutes, while all other members kept calling on it.

**Cause.** `Joiner.try` gave up for want of anyone to ask before it looked at its visitors, and a round with no neighbours counted as catching up for good.

**Fix.** A founder asks back its first callers at once, and speaks for no key until they have answered or been given up on. If they were only newcomers, it later calls back any unlisted peer that compares records with it, for as long as an
earlier life's announcement can last. When it comes to list a neighbour, it catches up. For its first 6 seconds alone it answers as [unsure](../lookups/r6-silent-home.md), since members who list it call sooner than that.

**Tests.** `TestAFounderThatHasLostItsStoreAsksBackThoseWhoCallOnIt` failed before the fix. `TestAFounderWhoseOnlyCallersAreClientsComesToServe` shows that a true founder still serves.

**Cost.** In a true founder's first 6 seconds, a lookup of a key without records waits for those to pass. It refuses to sign for one round trip when its first caller comes, or for a few seconds if that caller does not answer.

**What is left.** A founder that only newcomers reach in its first 6 seconds cannot tell that it is not the first, until an older member does, unless [the network file names it](x-moved-founder-founds-island.md).

**Found on the way.** A last survivor hears no member, so it joins again every few seconds through its clients. Each time it distrusted its list and stopped serving, and a quarter of all lookups timed out (soak seed 11028).
It now does so only if those it joins through know a network of another size. `TestALastSurvivorDoesNotStopServingWhenItJoinsAgainThroughItsClients` shows it.
