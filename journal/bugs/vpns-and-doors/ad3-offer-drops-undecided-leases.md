# AD3: after a move, an offer took the programs' leases out of the record

**Found by** a model that checked recorded histories, with `recorded/offer-after-move-drops-programs`.

**How it showed.** A home got a new IPv6 prefix, and its user then provided a key that a BitTorrent client and Kubo had too. Both were missing from 75 of 75 lookups, though their IPv4 address still worked.

**Cause.** A change of address leaves the programs' leases undecided until they have been judged again. Such a lease causes nothing to be signed, but any version that the user's offer called for left it out. So "not known yet" counted as "withdrawn".

**Fix.** An undecided lease stays in the next version if the last one has it, from the same source, and the next names no other IP in its place. That tells readers nothing new. It still counts as exposed, so the node tells of no new address until it has been judged.

The test showed a second mistake. While one lease under a key was undecided, another that had been suspended was not withdrawn. It now is.

**Cost.** An offer no longer ends the wait for that key's leases, so the new address may be told a little later.

**Tests.** `TestTheUsersOfferAndItsRenewalsKeepALeaseThatIsBeingChecked`. `TestAnOfferBesideAnUndecidedLeaseDoesNotShowTheHome` checks that a VPN's user is not given away by it.
