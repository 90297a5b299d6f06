# R12: a withdrawn record came back, since its withdrawal was kept for too short a time

**Found by** the soak, in simulation: fresh seed 71078.

**How it showed.** On a healed network, a lookup returned an offer that had been withdrawn four minutes before. Most of its home had the offer and not the withdrawal.

**Cause.** A version says how long it must be kept, so that it outlasts all before it. The owner had lost its disk, and all who held the offer were down, so nobody told it of the offer, and its withdrawal
was to be kept for no time at all. Repair does not carry such a copy, and holders drop it after ten minutes. When the offer's holders came back, they spread the offer.

**Fix.** A withdrawal whose owner knows of no earlier version is kept for the network's longest lifetime. And a holder that is shown an older version keeps the newer for as long as that one asks.

**Test.** `TestAWithdrawalOutlastsAnOfferThatItsOwnerHasForgotten` and `TestAShortUpdateOutlastsAForgottenOfferOnceItsHoldersHaveSeenThat` in `internal/dht`.

**Cost.** Withdrawing a key that the node has no record of takes room in its share of the holders' stores for two days.

**Still open.** An owner that has lost its disk cannot tell a short offer from its first under that key. If every holder of its earlier, longer offer stays away until ten minutes after the short one has expired, the earlier one is served again.
`TestAShortUpdateOutlastsAForgottenOfferWhoseHoldersStayAway` shows it, and is expected to fail. The only cure is to keep every first offer for two days, which short leases could not afford.
