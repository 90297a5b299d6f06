# An owner panicked after it had disowned a version that it was watching

**Found by** a tester of publishing, on real processes. [Watching in order of signing](x-sole-holder-restored.md) had caused it.

**How it showed.** In a community of 7, an owner's clock went from 8 minutes fast to 8 minutes slow. When the eighth member joined, its process died.

**Cause.** A disowned key has no version, and stays among the watched until the next patrol. The next success read its number. A patrol could do the same, by the code: it picks its witnesses first, and what it does about one update may have another disowned.

**Fix.** The order [no longer comes from the version](../clocks/x-fast-clock-crowds-watch.md), and nobody is asked about a version that is gone. The package's other readers of a key's last version check for none, or for a reach that disowning clears.

**Tests.** `TestAnOwnerOutlivesDisowningAVersionThatItWatches` in `internal/dht` and `TestNobodyIsAskedAboutAVersionThatHasJustBeenDisowned` in `publish` panicked before.

**Cost.** None.
