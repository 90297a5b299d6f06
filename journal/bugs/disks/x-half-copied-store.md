# A store that was being copied in was taken for damage

**Who found it.** The model that wrote [the rule for data folders](../../own-folder.md) left it open. Another showed it on real processes.

**How it showed.** A node ran on an old backup, and a later one was slowly written over its store, as `cp` does. The node put its own store in that place, and the copy ended in a file without a name. None of the later backup's 50 offers was there after the restart.

**Cause.** The half-copied log had the node's own file and seed, and did not read to its end.

**Fix.** Damage makes no sound head. So a head that the node has not written, in a file that is too short for it, is a copy under way. The node leaves it alone, and goes by the seal once it is whole.

Until its first 4 kB have come, a copy looks like a log that was truncated, except that a program has it open for writing. Linux grants no read lease on such a file, so the node asks for one, and leaves the file alone if that is refused.

**What is left.** macOS and network drives do not tell of a writer, so there the node writes so short a log anew. `cp` keeps its source, so that copy can be made again.

**Tests.** The case "its own, but half copied" of `TestAStoreThatIsRestoredUnderARunningNodeIsLeftAsItIs`, and `TestAStoreWhoseCopyHasOnlyBegunIsLeftAsItIs`.
