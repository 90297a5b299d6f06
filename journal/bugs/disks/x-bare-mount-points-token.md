# After a late mount, the node kept the token of the bare mount point

**Who found it.** A model that tried to break [the rule for data folders](../../own-folder.md), by reading.

**How it showed.** The data disk was mounted while the node started. The node took the real identity, but answered 401 to the real token, and wrote its receipts to a file under the mount.

**Cause.** The API opens before the node, so that nobody mints for a minute to hear of a taken port. Only the node started again when an identity arrived.

**Fix.** After the start, the command checks that both paths still lead to the files that it opened. If not, it starts again from the beginning, once.

**Cost.** Calls that were waiting for that start fail, since the API is closed and opened.

**Test.** `TestANodeWhoseDiskComesLateTakesTheTokenOnIt`.
