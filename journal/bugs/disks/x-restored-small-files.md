# A running node overwrote small files that had just been restored

**Who found it.** The model that wrote [the rule for data folders](../../own-folder.md) left it open.

**How it showed.** A backup's `followed.json`, `programs.json` or `network.toml` was put under a running node. The next `block --follow`, `confirm` or `join` was confirmed, and the backup's lists, confirmations or peers were gone. `upload-cap.json` and the attached Kubo's file had the same flaw.

**Cause.** The node reads each of these once, and rewrites it from memory. Only the store notices a restore, up to three seconds later, and never if the file comes alone.

**Fix.** Package `files` notes a hash of each file that is read whole in a held folder, or that it was absent. It replaces the file only while that has the text last read or written, or has been deleted. Otherwise the change fails, and says to put the file back or restart the node. No writer had to change, so none can be left out.

**What was considered.** Merging, as [the blocklist](x-block-overwrites-restored-list.md) does, needs a rule for each format, and a merge of confirmations could undo an `--undo`. Comparing times or inodes would take `cp -a` or a remount for a restore.

**Cost.** Each rewrite reads the old and the new file once more. That was not timed. After an edit by hand, changes to that one file fail until the restart that the edit needs anyway. The status does not report that.

**Test.** `TestASmallFileThatIsRestoredUnderARunningNodeIsLeftAsItIs`.
