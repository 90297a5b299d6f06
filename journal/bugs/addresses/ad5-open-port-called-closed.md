# A member with an open port called itself closed

**Found by** a model that tested homes and routers on real nodes: `reaching/one-blocked-client-ends-membership`, `reaching/router-restart-ends-membership` and `reaching/open-port-behind-changing-router`.

**How it showed.** The eighth member stepped down or never served, so nothing was saved.

## One blocked stranger

**Cause.** A member that no stranger had yet reached stepped down when one stranger failed to get in. That stranger might have been blocked on the way, or have left.

**Fix.** Before it steps down, the member sends a datagram to the stranger's host and has it knock again, up to three times. A router that filters by host now lets it in,
and a blocked or absent stranger still fails. Only the first kind of failure counts. A member who joins is sent a Ping instead. The code is in `nat/suspects.go`.

**What failed.**

- Asking for two hosts would let a node behind a router that filters by host sign beside the one client whom it keeps out. It was not built.
- A test of the router's filter from a second socket was not built either. A router may filter by host at one port only, as the one in `reaching/lost-forward-never-noticed` does.
- At first the client stayed an acquaintance, since its polls now got in and our replies kept the router open. The doubt ran out after 30 minutes, and the closed node served again.
  So a node that has stepped down does not answer the clients that were kept out.

**Cost.** A node that steps down does so one round trip later, or 3 s for a member who joins. If its port is then forwarded, the client who was kept out can show that only after
5 to 10 minutes, where it took 1 or 2. Any other stranger shows it at once. A client who leaves within seconds of its failure no longer counts against a closed node.

**Tests.** `TestOneBlockedStrangerDoesNotShutAMemberThatNoStrangerHasTried`, `TestABlockedClientDoesNotExcuseARouterThatKeepsAnotherOut` and `TestAPortThatIsForwardedAfterAClientWasKeptOutIsNoticed`.
[Two silent clients](x-two-silent-clients.md) has what liars can still do.

## Another port

**Cause.** Only the port at which peers see a node was ever tried.

**Fix.** A Probe can name a port at the asker's IP. A node that is not seen at its listening port or its mapped one has members knock there. One knock cannot decide, since a liar could send it to the port
that is seen. So a port must win by 16 knocks, and stands until it has lost as many. Meanwhile it replaces the port in every report, also across a restart or a new IP. The usual probes then decide
whether the node is open there. The code is in `nat/ports.go`.

**Cost.** Such a node sends eight more probes when it learns its address, and one every 75 s. A node that is seen at its own port sends none.

**Tests.** `TestAForwardedPortIsNoticedThoughTheNodeIsSeenAtAnother` and `TestLiarsWhoKnockAtThePortThatIsSeenCannotMoveANodeToAnother`.

**The second try was undone.** Commit 57dafae4 had a member send to a client that had failed to get in, and count the failure only if the client got in then. That let [a closed node sign](../leads-breaking-reachability.md) behind a router that filters by host, which is worse than this bug.
Treating the client as an acquaintance for as long as its datagrams arrived only put that off for half an hour, and kept a newly forwarded port from being noticed. So one-blocked-client and two-silent-clients are open, whatever is said above.
`TestAClientThatWasKeptOutProvesNothingByKeepingTheRouterOpen` guards against the first of those faults.
