# T6: migration guessed wrongly what an offer was

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A backup from before the upgrade was restored at another IP, and 14 to 27 of 40 offers stopped being renewed. After an upgrade, a user's new offer did not replace the address of an earlier one for once.

**Cause.** A plain renewal counted as the row's own only if its filled-in addresses were the same. An offer for once whose addresses looked like a program's became a lease, which the user's word leaves alone.

**Fix.** A plain version is matched against the offer's templates at any IP. It goes on being renewed unless it is marked as for once, or is unmarked and has another lifetime. A lease that is such a guess is ended by the user's next word.

**Cost.** An unmarked offer for once that had the same lifetime as the renewed one before it is renewed after such a restore.

**Tests.** `TestAPlainRenewalAtAnotherIPStillFollowsItsOwner`, `TestALaterPlainVersionIsRenewedOnlyIfItIsARenewalOfTheRowsOwnOffer` and `TestTheUsersNextOfferEndsALeaseThatMayHaveBeenTheUsersOwn`.
