# Two founders who had lost their stores formed an island

**Found by** a tester of the fix for [K5](k5-founder-without-its-store.md), on real processes.

**How it showed.** Both founders in a network file lost their stores, and started before their link was up. They joined each other, and said 404 for saved keys for up to a minute after it was up, while 14 members called on them.

**Cause.** Only a peer that had found nobody to join asked its callers back.

**Fix.** A founder that has lately started calls back any visitor while it lists no more members than there are founders, and after that any unlisted peer that treats it as a neighbour.

**Test.** `TestTwoFoundersWhoHaveLostTheirStoresDoNotStayAnIsland` failed before. The tester's script and its control pass, with 404 for up to 6 s after the link came up.

**Cost.** At most one more ping in 6 s, and a comparison of lists if it is answered.

**What is left.** Until a member has called, the two cannot tell themselves from a new community, and say "not found". That is K5's open part.
