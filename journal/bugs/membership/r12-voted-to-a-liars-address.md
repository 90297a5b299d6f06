# R12: honest members were voted to a Sybil's address, where it said "busy" for them

**Found by** the soak, in simulation: seeds 63375 and 26217.

**How it showed.** Records were missed for over a minute while their signers were up. In 63375 every lookup timed out as overloaded, in a network that was nearly idle.

**Cause.** A peer takes its address from a vote. Where Sybils are most of those who answer, as after a disaster or when everyone restarts on an empty disk, they
vote it to an address of their own, and it announces that. Other peers should then find it where its datagrams come from, but they did so only for a member that was silent. A reply that says
only "busy" needs no key, so the Sybil sent those, and the member never was. Polls went to the announced address in any case, so the network looked overloaded for good, and no honest vote could be had.
Liars also named a dead home's members at their own addresses, and so made that home look busy.

**Fix.** After a reply without a seal, a member is sought where its next sealed datagram comes from, and polls go there too. Known liars have no vote in the polls on our address,
and their lists do not count when a lookup decides whether a bare "busy" came from a member's true address.

**Test.** `TestALiarCannotKeepAMemberAtAFalseAddressBySayingBusyThere` and `TestKnownLiarsHaveNoVoteOnAMembersAddress` in `internal/dht`, and `TestKnownLiarsCannotMakeADeadHomeLookBusy` in `lookup`.
63375 passes on three rolls of the dice.

**Cost.** A liar who passes on an overloaded member's datagram can have that member sought, and polled, through itself, as it already could for a silent one. Up to 512 positions are remembered.
A survivor that no honest peer has called on for 30 s still goes by the Sybils' word, since it may really have moved.
