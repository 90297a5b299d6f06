# Y6: `attach` failed with ordinary settings of a client, or named the wrong cause

**Found by** a model that tried inputs which users of similar programs have reported.

**How it showed.** It failed when Transmission took a new session ID, when version 4.0 was given a magnet link's tracker again, and with a password from a file with a byte-order mark. It asked for a password where the cause was `rpc-whitelist`.

**Cause.** Only the first 409 was followed. The new URL was added before the old one, which differed only in its query, was taken off. The password was read as bytes, and every 403 was taken for a refused login.

**Fix.** Every call follows one 409. A URL that differs only in its query goes first. The password is decoded as other text is. A refusal that gives a reason, such as a whitelist or a ban, is quoted.

**Cost.** None.

**Tests.** `TestAMagnetLinkIsAttachedAgainThroughNewSessions` and `TestARefusalThatIsNotOfTheLoginIsQuoted` in `torrent`, and `TestAPasswordMayComeFromAFileAsNotepadSavesIt` in `cmd/lanternway`.
