# A block overwrote a blocklist that had just been restored

**Who found it.** The model that wrote [the rule for data folders](../../own-folder.md) left it open. Another showed it on real processes.

**How it showed.** A backup of the same identity was unpacked under a running node. A `block` just afterwards was confirmed, and the backup's blocks were gone after the restart.

**Cause.** A change wrote the list from memory. Only the store notices a restore, up to three seconds later, and never if the blocklist comes alone.

**Fix.** A change reads the file first, and adds its keys to those in memory. So it unblocks only the owners that it was asked to. A file with a line that is no key, such as one that is half copied, fails the change.

**What was considered.** Looking at the store before each write would miss a backup that brings the blocklist first, as `rsync` does.

**Cost.** Each change reads up to 650 kB. That was not timed.

**Test.** `TestAChangeKeepsTheBlocksOfAFileThatHasBeenRestored`.
