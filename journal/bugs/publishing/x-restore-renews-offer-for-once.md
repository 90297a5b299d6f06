# After a restore, a later offer for once was renewed

**Found by** a tester of the core, on real processes.

**How it showed.** After a backup, a renewed offer was replaced by one for once. The restored node renewed that for ever, even if it had expired already.

**Cause.** A record did not say whether it is to be renewed, so any later version with the same addresses was taken for a renewal.

**Fix.** The record says so, by its number: a version for once is numbered 7 ms after a whole number of seconds before its expiry, and [a renewed one](x-restore-ends-changed-offers.md) 6 ms. A restored owner lets such a version run out.

| Other ways | Why not |
|---|---|
| Guess from the lifetime | That was the first fix. It missed offers that were still live, and [ended renewed ones](x-restore-ends-unchanged-offers.md) |
| A new field, or a bit beside `withdrawn` | Earlier releases call the whole message malformed, and their own folder too after going back |
| A special address | Earlier releases would hand it to readers |
| The low bits of `keep` | Earlier releases leave those to chance, and at the longest lifetime `keep` cannot move |

**Tests.** `TestARestoreDoesNotRenewAnOfferForOnceThatIsStillLive` in `internal/dht` was expected to fail. `TestAnOfferForOnceLastsAsLongAsItWasSavedForAfterARestore` has the same lifetime in both offers, and restores twice.
`TestARestoreKeepsRenewingAnOfferThatWasMadeBriefer` guards the other side.

**Cost.** An offer is dated 6 or 7 ms late. If its number was ahead of the clock already, it [expires up to a second later](x-quick-puts-run-ahead.md). Its lifetime is rounded up to whole seconds, since otherwise the
number could be a second ahead (`TestQuickOffersForOnceDoNotRunAheadOfTheClock`). The format is unchanged.

**What is left.** What an earlier release has signed says nothing, so its offers for once are renewed as before (`TestARestoreDoesNotRenewAnOfferForOnceThatAnEarlierReleaseMade` is expected to fail). One in 1,000 of its renewals looks like an offer for once if its number was ahead of the clock, or its lifetime had a fraction of a second.
If the last version is that of a call for once which failed, and the folder is lost before the earlier offer is signed again above it, the restored node takes that call to have succeeded.
