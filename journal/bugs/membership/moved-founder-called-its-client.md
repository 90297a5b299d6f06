# The only member moved, and one client never found it again

**How it showed.** On real processes, a community's only reachable node moved and its DNS name followed. In 6 runs of 14 a client behind a firewall still found nothing four minutes later.

**Wrong guesses.** I first suspected the driver's schedule for resolving names, and then that the join lookup dropped the new address as a duplicate of the old. Both were sound.

**Cause.** The founder had joined through one of its two clients, and saved that client as a peer to start from. After the move it called that client first. The script's firewall drops what Linux's connection
tracking takes for the original direction, but on loopback the sender has made the entry before the packet is dropped. So the flow began with the founder, and its replies were dropped for as long as the client kept trying.
In 8 runs that listed the entries, all 4 in which the reader's flow began with the founder failed. A fifth had not followed within the 39 s that I gave it. A real NAT would not have kept that entry.

**Fix.** The call was useless all the same, since no NAT admits a peer that comes back elsewhere. It also held up the founder for 10 s, and logged that no remembered peer answers. A peer whose list is complete now saves no seeds.

**Test.** `TestTheOnlyMemberThatMovesCallsNoClientAndIsFoundThroughItsName`.
