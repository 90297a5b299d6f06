# A reinstalled owner's saved withdrawal lost to its earlier offer (partly fixed)

**Found by** a tester of the core, on real processes.

**How it showed.** An owner whose clock was 5 minutes fast provided a key, and came back with only its identity and the right time. It withdrew while the key's holders were off, and was told "saved". When they returned, all readers got the offer.

**Cause.** The withdrawal's number was below the offer's, and the members who stood in for the holders could not know. Nothing looked again.

**Fix.** The owner already gives such a version to the absent holders when they return. If it was signed before the start or within 10 minutes of it, which is as far as a clock may be ahead, the owner now also asks them for a higher one. It then signs above that,
or goes by it if its own intent is from a backup. Asking the signers instead was tried, and did not help: they keep the lower version.

**Test.** `TestAWithdrawalThatWasNumberedTooLowWhileTheHoldersWereAwayIsSignedAgain` in `internal/dht` failed before.

**Cost.** One more request for each such version and returning holder.

**What is left.** The owner must run until the holders are back, within three hours, and remembers 64 keys for each. `TestAWithdrawalThatWasNumberedTooLowStandsThoughItsOwnerHasGone` is expected to fail.
Numbering every first version after a start 10 minutes ahead would have all holders with slower clocks refuse it, and waiting for 10 minutes would fail every such call.
