# K11: providers whose copies came by repair got under half their share of pages

**Found by** the audit and the simulator, and repeated on real processes by a tester of clients' histories.

**How it showed.** 15 of a key's 40 providers published while 13 of 22 holders were cut off. Afterwards they had 1,784 places on 600 pages, and 15 others had 4,216.

**Cause.** Owners whose subnet a holder does not know count as one subnet, and share three places. A holder asked the others for subnets only under a key that was new to it. Even then it took the majority of all answers, and most of those said "unknown".

**Fix.** Under a key with more owners than a page has places, a holder asks for the subnets of the owners that repair has brought, by name. It takes what most of those say who know one, if they are at least 8 or most of the voters. That poll cannot change the order.

**Test.** `TestTheSourcesOfOwnersWhoCameByRepairAreLearnedUnderAKnownKey` failed before the fix.

**Cost.** `Recall` has one more field, which the release before ignores. A holder of a large key that misses new owners asks about 28 members once a minute, within the budget for all polls.
Eight liars in one home can now give made-up subnets to owners who never wrote to an honest holder, which before took most of the home.
