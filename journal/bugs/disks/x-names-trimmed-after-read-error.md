# Names that could not be read for a moment were trimmed away

**Found by** a model that looked for the mistake of [U1](u1-read-error-taken-for-loss.md) in the other files.

**How it showed.** In a test, trimming `names.jsonl` dropped the names of keys that were still provided.

**Cause.** A line was kept only if it had the name that its key has now. A key had no name if the start had failed to read the file, or if a later read of its line failed.

**Fix.** A read that fails ends the trimming, and the file stays. After any such error the file is read anew before names are next set.

**Cost.** None.

**Test.** `TestNamesThatCouldNotBeReadForAMomentAreNotTrimmedAway` in `internal/files`.
