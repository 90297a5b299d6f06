# An old link undid a raise in a `network.toml` that could not be read

**Found by** a model that tested holders, from the code.

**How it showed.** Only in a test. A node that was given its old link went on with the lower difficulty.

**Cause.** A failed read counted as damage, so the link replaced the file.

**Fix.** A failed read stops the start, as it does without a link. A file that is read and damaged is still replaced.

**Cost.** Such a node does not start until the file can be read or is removed.

**Tests.** `TestAnOldLinkDoesNotUndoARaiseInANetworkFileThatCannotBeRead`.
