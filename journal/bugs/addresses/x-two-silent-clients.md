# Two clients could make a member with a forwarded port step down

**Found by** a model that tested [the ageing of proofs](ad4-proof-never-aged.md) on real nodes: `two-clients-shut-a-member`. That fix caused it.

**How it showed.** The eighth member had a forwarded port that a stranger had proved, and was restarted. Two clients that sent it nothing joined, which made them a fifth of the nodes. It stepped down after about 70 s, in two runs of two,
and a PUT gave 503. It kept serving at 46615e54, and when the clients could reach it.

**Cause.** The number of failures that overturn a proof is a fifth of the members, plus one. But the hosts that fail are clients, whom honest members name, and nothing bounds those.

**Fix.** A failure counts only if the client [gets in once the member has sent to it](ad5-open-port-called-closed.md). A client that is blocked or never knocks does not.
Such confirmed failures no longer expire after 30 minutes, since the client may stay an acquaintance and cannot fail again. Any stranger who gets in still clears them.

**What is left.** Two histories look alike to the member.

1. Its router has lost its forwarding and filters by host. Two honest clients fail as strangers, and get in after it has sent to them.
2. Its port is open. Two lying clients withhold their knocks until it has sent to them.

It gets the same datagrams in both, and `TestAProofOfBeingReachableAges` requires it to step down in the first. Stepping down is the safer answer: a save is refused until a stranger gets in,
where otherwise a record is called saved on a receipt that no newcomer can use. A higher number only costs the liar more addresses. For a member that has never had a proof, one such liar is enough.

**Tests.** `TestTwoClientsWhoWillNotKnockDoNotShutAProvenMember`. `TestClientsWhoKnockOnlyOnceTheyAreSentToDoNotShutAProvenMember` is expected to fail.

**The second try was undone.** Commit 57dafae4 had a member send to a client that had failed to get in, and count the failure only if the client got in then. That let [a closed node sign](../leads-breaking-reachability.md) behind a router that filters by host, which is worse than this bug.
Treating the client as an acquaintance for as long as its datagrams arrived only put that off for half an hour, and kept a newly forwarded port from being noticed. So one-blocked-client and two-silent-clients are open, whatever is said above.
`TestAClientThatWasKeptOutProvesNothingByKeepingTheRouterOpen` guards against the first of those faults.
