# R12: a withdrawn record came back, since its withdrawal was kept for too short a time

**Found by** the soak, in simulation: fresh seed 71078.

**How it showed.** On a healed network, a lookup returned an offer that had been withdrawn four minutes before. Most of its home had the offer and not the withdrawal.

**Cause.** A version says how long it must be kept, so that it outlasts all before it. The owner had lost its disk, and all who held the offer were down, so nobody told it of the offer, and its withdrawal
was to be kept for no time at all. Repair does not carry such a copy, and holders drop it after ten minutes. When the offer's holders came back, they spread the offer.

**Fix.** A withdrawal whose owner knows of no earlier version is kept for the network's longest lifetime. And a holder that is shown an older version keeps the newer for as long as that one asks.

**Test.** `TestAWithdrawalOutlastsAnOfferThatItsOwnerHasForgotten` and `TestAShortUpdateOutlastsAForgottenOfferOnceItsHoldersHaveSeenThat` in `internal/dht`.

**Cost.** Withdrawing a key that the node has no record of takes room in its share of the holders' stores for two days.

## Short offers

**Cause.** The same held for a short offer that replaced a longer, forgotten one whose holders stayed away until it was over. An owner cannot tell a backup from its latest disk, so any start may have lost an offer.
And a copy that its holders kept for longer than it asked could not be repaired: neighbours refused it as expired, and it was not handed over.

**Fix.** All that was signed before a start has expired by the longest lifetime after it, so every version asks to be kept until then. Only an identity that has just been minted is exempt. Repair takes a version that is past
its own `keep`, for as long as an older one could be live. Honest neighbours send such a version only if they have had cause to keep it.

**Tests.** `TestAShortUpdateOutlastsAForgottenOfferWhoseHoldersStayAway` was expected to fail. `TestAShortUpdateOutlastsAnOfferThatItsOwnersBackupLacks` and `TestAnUpdateThatAnEarlierReleaseKeptTooBrieflyIsStillRepaired` failed before too.

**Cost.** What a node has let expire or withdrawn stays in its share of the holders' stores, and in its own list, until two days after its last start. Renewals replace each other, so that is one copy for each key.
Anyone can have an expired version held for the rest of those two days. No format changes.
