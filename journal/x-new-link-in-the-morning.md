# Members who start with a new link after a night time out while most are off (open)

**Found by** a tester of the fixes for newcomers, on real processes.

**How it showed.** A founder sent round a link with a raise. Ten hours later 10 of 30 members started with it, while the founder was off. All timed out, and a link from one of them did not help.

**Cause.** [R7's fix](r7-newcomer-among-sybils.md) holds a new link's count against what a peer sees after a long absence, since Sybils may be all that is left of those whom it knew.

**Fix.** None. The peer cannot tell the two histories apart, and we chose the time-out over a stale answer. It ends when two fifths of the members or the link's maker are on, or with a start on the earlier link.

**Test.** `TestMembersWhoStartWithANewLinkAfterANightWorkThoughMostAreOff` in `internal/dht` is expected to fail.

**Cost.** Such members find and save nothing meanwhile.
