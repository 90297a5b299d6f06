# With a full disk, a node that was given a new link did not start

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** It exited at every start, where with the old link it served from its reserve.

**Cause.** Failing to keep a copy of the link for later starts was an error.

**Fix.** It is a warning, if the folder has a file of the same network.

**Test.** `TestANewLinkThatCannotBeWrittenDownDoesNotStopTheStart` failed before.

**The same with a raise.** The tester later read that a link with a raise still stopped the start, once the work for it was done and the identity could not be written. That is a warning too now.
`TestWorkForARaiseThatCannotBeWrittenDownDoesNotStopTheStart` failed before.

**Cost.** Until the disk has room, each start does that work again.
