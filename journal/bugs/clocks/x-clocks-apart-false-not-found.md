# A reader and an owner whose clocks were both tolerated disagreed about a record

**Found by** a tester of the core, on real processes.

**How it showed.** With the owner's clock 7 minutes fast and the reader's 7 minutes slow, the reader answered 404 for a saved record for 4 minutes after each version.

**Cause.** Holders allow the owner 10 minutes and the reader 10 minutes, but the reader allowed the owner only 10 in all, and left out the record that it refused.

**Fix.** Readers and caches verify what holders show with `Env.VerifyHeld`, which allows 20 minutes. No holder that a reader can talk to takes a later date.

**Test.** `TestARecordThatOnlyTheHoldersClocksAllowIsFound` in `internal/dht/query`.

**Cost.** A liar's own records may be dated 10 minutes further ahead, and live that much longer for the reader that it shows them to.
