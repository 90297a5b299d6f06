# A refused start left a token and a file of receipts

**Who found it.** The model that wrote [the rule for data folders](../../own-folder.md) left it open. Another showed it on real processes.

**How it showed.** With `--token-file` and `--receipts` in the data folder, a start without a network left that folder and both files on the bare mount point.

**Cause.** The command makes both before it starts the node, which removed only what it had made itself.

**Fix.** The command and the node now undo their work with one function. It removes only the very files that were made, since a mount may have put the real ones at the same paths.

**Cost.** None.

**Tests.** `settings.txtar` has the refusal. `TestARefusedStartRemovesNoFileThatHasTakenThePlaceOfItsOwn` has the mount.
