# Behind a pool of addresses, a node kept the address that it had left

**Found by** a model that tested homes and routers on real nodes: `reaching/address-pool-keeps-dead-address`.

**How it showed.** After a move to a NAT with four addresses, records and new offers had the old one for as long as anyone watched.

**Cause.** An IP must lead all others together, which none of a pool does, and the old address stood while the vote was split.

**Fix.** Once the reports have changed 96 times without a winner, the vote on their /24 decides, and the node takes a reported address in it, without a port. Any address in that /24 keeps it standing.
Without a winning /24, an address that nobody has shown for 30 s is given up.

**What failed.** Counting all votes made a move among mostly silent members look like a pool, which `TestAMoveIsNoticedThoughMostMembersAreSilent` caught.
Taking the commonest report was rejected: a fifth who lie are as many as those who see any one of four addresses.

**Cost.** A liar who is drawn at that moment can name another address in the pool's /24. No address of a pool leads a stranger to the node in any case.
Where the pool spans several /24s, the node has no address, and a liar who keeps showing the old one keeps that standing.

**Tests.** `TestAPeerBehindAPoolTakesOneOfItsAddressesAndKeepsThat`, `TestAVoteThatIsSplitAmongSubnetsKeepsNoDeadAddress` and `TestAThirdOfTheVotersCannotFakeAPool`.
