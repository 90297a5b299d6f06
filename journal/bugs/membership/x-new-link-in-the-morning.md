# Members who started with a new link after a night timed out while most were off (partly fixed)

**Found by** a tester of the fixes for newcomers, on real processes.

**How it showed.** A founder sent round a link with a raise. Ten hours later 10 of 30 members started with it, while the founder was off. All timed out, and a link from one of them did not help.

**Cause.** [R7's fix](r7-newcomer-among-sybils.md) holds a new link's count against what a peer sees after a long absence, since Sybils may be all that is left of those whom it knew.
It took every link for fresh. But this one was as old as the members' own lists, and told them nothing that those did not.

**Fix.** A link says when its members were counted. The absence is measured up to that time, and not up to the start. The status also names the earlier link as a way out.

**Test.** `TestMembersWhoStartWithANewLinkAfterANightWorkThoughMostAreOff` in `internal/dht`, and the tester's script.

**Cost.** Links have a new setting, `counted`, which earlier releases warn of and pass on. A peer whose link is no newer than its lists is no better guarded against an island of Sybils than one without a link.

**What is left.** A member that had been off for three hours when the link was made still times out, until two fifths of the members or the link's maker are on, or it is started with its earlier link.
No fix is possible. All that it knows is that the network was whole after it left, and that it now hears a third of that. It would know just the same if those were Sybils.
`TestAPeerThatReturnsWithANewLinkHoldsWhatItSeesAgainstThat` and `TestMembersWhoStartWithALinkFromLongAfterTheyLeftWorkThoughMostAreOff`, which is expected to fail, are that pair.
