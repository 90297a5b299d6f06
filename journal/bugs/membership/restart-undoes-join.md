# A start with the first link drops the peers that `join` has kept (open)

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A club's only member had moved, and was off when a friend ran `join` with the new link. The command said that the node goes on trying.
The friend's node then restarted with its first link, as the Debian service and a container do at every start. It had not found the member 150 s after that was back. Without the link it did.

**Cause.** `join` adds the peers to `network.toml` in the data folder. A start with a link replaces that file, and keeps only peers with DNS names. Peers that had answered are also in the store, so those are not lost.

**Tried.** No fix was tried. The start has to tell the peers of a `join` from those of an earlier link, so they need a file or a setting of their own.

**Test.** `TestThePeersOfAJoinOutlastAStartWithTheFirstLink`, which is expected to fail as `join-undone`.
