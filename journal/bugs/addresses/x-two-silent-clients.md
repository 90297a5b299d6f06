# Two clients can make a member with a forwarded port step down

This bug is open.

**Found by** a model that tested [the ageing of proofs](ad4-proof-never-aged.md) on real nodes: `two-clients-shut-a-member`. That fix caused it.

**How it showed.** The eighth member had a forwarded port that a stranger had proved, and was restarted. Two clients that sent it nothing joined, which made them a fifth of the nodes. It stepped down after about 70 s, in two runs of two,
and a PUT gave 503. It kept serving at 46615e54, and when the clients could reach it.

**Cause.** The number of failures that overturn a proof is a fifth of the members, plus one. But the hosts that fail are clients, whom honest members name, and nothing bounds those.

**Why it is not fixed.** The member gets exactly the same datagrams as one whose router has lost its forwarding and shuts out two honest clients, which `TestAProofOfBeingReachableAges` requires to step down.
A higher number only costs the liar more addresses, and lets a closed node sign for longer. No other change was tried.

**The ageing should stay.** Without it, a record is called saved on a receipt that no newcomer can use. With it, a save is refused until a stranger gets in.

**Test.** `TestTwoClientsWhoWillNotKnockDoNotShutAProvenMember` is expected to fail.
