# A start with the first link dropped the peers that `join` had kept

**Who found it.** A model that tested the operator's tools, on real processes.

**How it showed.** A club's only member had moved, and was off when a friend ran `join` with the new link. The command said that the node goes on trying.
The friend's node then restarted with its first link, as the Debian service and a container do at every start. It had not found the member 150 s after that was back. Without the link it did.

**Cause.** `join` adds the peers to `network.toml` in the data folder. A start with a link replaces that file, and keeps only peers with DNS names. Peers that had answered are also in the store, so those are not lost.

**Fix.** The data folder keeps a hash of the last link that it was given, in `given-link`. The same link again replaces neither the peers nor the count. Merging the two lists by key would have put a moved member back at its old address, so [both addresses stay](x-link-given-again-is-ignored.md).

**Cost.** The first start of this release has no hash yet, and takes the given link as it is.

**Test.** `TestThePeersOfAJoinOutlastAStartWithTheFirstLink`.
