# After a restore, a stopped client's port was renewed for ever

**Found by** a tester of the gateways' fixes.

**How it showed.** A client announced a key that the user had provided, after a backup was made. The folder was restored. The client's port then stayed in the record, though the client stopped.

**Cause.** A restored node goes by the holders' later version, which had the lease's port in it. A record does not say who gave each address, and the table took them all for the user's.

**Fix.** The node notes that an offer was learned from the holders, and which addresses it had before. The table treats the others as doubtful, and takes one out of the offer by hand when a lease gives it, or gave it in the backup. If none is left, there is no offer by hand.

**What is left.** If the client never announces the key again, its port stays until the key is provided again. Not renewing the added addresses was considered, but would lose those that the user has added and saved. The cure is a record that says whose each address is, which is a change of protocol.

**Tests.** `TestAClientsPortInALearnedVersionIsNotTheUsers` in `lease`. `TestAClientThatNeverReturnsAfterARestoreIsForgotten` is expected to fail.

**Cost.** New keys on disk, `learned`, `former` and `doubtful`, which earlier releases ignore. A port of the node's own that the user has added since the backup counts as a client's, once one announces it.
