# After a restore, a later offer for once was renewed (partly fixed)

**Found by** a tester of the core, on real processes.

**How it showed.** After a backup, a renewed offer was replaced by one for once. The restored node renewed that for ever, even if it had expired already.

**Cause.** A record does not say whether it is to be renewed. Any later version with the same addresses was taken for a renewal, though its lifetime showed that it was none.

**Fix.** A version with a clearly different lifetime counts as a changed offer, and one of those that has expired ends the offer.

**Test.** `TestARestoreDoesNotBringBackAnOfferForOnceThatHasExpired` in `internal/dht` failed before.

**Cost.** If an offer was given another lifetime after the backup, was to be renewed, and has expired by the restore, it must be provided again. The guide says so of all that was provided since.

**What is left.** An offer for once that is still live at the restore, or has the lifetime of the renewed one, is renewed. The backup and the holders have the same bytes as if it had been made to be renewed, and that must not be left to expire.
`TestARestoreKeepsRenewingAnOfferThatWasMadeBriefer` and `TestARestoreDoesNotRenewAnOfferForOnceThatIsStillLive` are that pair, and the second is expected to fail.
Only a new bit in the signed record would tell them apart. That changes the record's format, and was not tried.
