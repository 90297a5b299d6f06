# Where its own port was taken, a node left a mapping behind after each failed check

**Found by** a tester of the operator's tools, by reading.

**How it showed.** On a router that maps only for ever, such mappings stayed until it was restarted.

**Cause.** After a failed check the search began afresh, found the node's own port taken, and drew another at random.

**Fix.** It begins from the port that was last granted.

**Test.** `TestAFailedCheckLeavesNoSecondMapping` in `internal/host/portmap` failed before.

**Cost.** None.
