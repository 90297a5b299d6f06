# P6: a key that was tried with a fast clock could not be provided or withdrawn

**Found by** testers of the records and the operator's tools.

**How it showed.** A node ran once with its clock hours ahead, and a publish failed. With the clock put right, every later publish of that key timed out until real time caught up.

**Cause.** A number is also the date of issue, and never falls. The node signed, stored and marked a version that no holder would take, and numbered all later ones above it.

**Fix.** Nothing is signed until peers have confirmed the clock, and a call fails at once, and says so, if they refuse it. In a folder that is spoiled already, a version that is dated more than 10 minutes ahead of a confirmed clock and
never reached its holders is dropped, with the node's own mark and copy. The holders' replies then show the version before it, as they do to an owner that has lost its disk.

**Tests.** `TestACallWithAFastClockDoesNotSpoilItsKey` and `TestAFolderThatAFastClockHasSpoiledRecovers` in `internal/dht`.

**Cost.** After a start or a sleep a publish waits for 16 polls, and a node that hears nobody signs nothing. A liar that kept a version which an earlier release sent it could show that once its date has come. The owner signs above it at its next
renewal or start, if the key is still renewed. A community whose clocks were all ahead together, and saved such versions, does not recover this way.
