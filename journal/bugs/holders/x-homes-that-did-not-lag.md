# After a partition, and among newcomers, homes did not send readers on to the holder

**Found by** a tester of [the hand-over](x-late-holder.md), on real processes.

**How it showed.** One holder had 8,000 new records and 400 updates that 45 members lacked. For three minutes lookups gave old versions, and never asked the holder, in two cases.

1. The holder had been on a partition's small side. Saved keys gave 404 too.
2. 10 of the 45 had been off, and the other 35 were new or had lost their disks.

**Cause.** Both went by a time that says nothing there.

1. Only a record that was signed before a member caught up proved that it had missed a holder, and not if it had compared with that one. The large side of a partition never falls behind. The holder also passed over those whom it took for silent.
2. A member said that it lagged only if its copy had come before it fell behind. The newcomers had just copied the old version from the others.

**Fix.** The copy that a holder first sends to every member is now marked as a sample, by being listed as well, and goes to the silent too. A member that lacked it goes after the sender whatever its date. That also covers an owner whose clock is fast.
A member lags if its version was signed before it fell behind, or before it went after a holder that has sent a sample.

To lag on every version from before any doubt was tried. In a young network that had been cut in two, lookups then filled the caps, and a third of those of saved keys failed for half a minute, where it is 2% (simulated).

**Tests.** `TestAHolderFromAPartitionsSmallSideIsWaitedFor` and `TestNewcomersWhoHaveCopiedOldVersionsSendReadersOnToTheHolder` in `replication` failed before. Both of the tester's scripts pass.

**Cost.** A sample is 22 bytes longer, and the release before takes it as any Offer. While most of a home is new and waits for a holder, its readers ask the rings for all keys, and not only for those without records.
A liar that a member has compared with can now use up its doubt too, as any other could.

**What is left.** A holder sends samples only if a home lacks most of an offer, and a sample that the member has already proves nothing. So a few updates among many unchanged records are not waited for, and come at the pace of the sweep, 48 versions to a datagram.
