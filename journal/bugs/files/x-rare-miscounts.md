# `rare` miscounted the providers of torrents

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** For the 64 digits of a version 2 info hash, `rare` said "0 online" while `find` showed a provider. For a hybrid torrent it said "2 online" of one provider, who had another address under each key.

**Cause.** `rare` lacked the second lookup that `find` makes for 64 digits. It also counted records, and not owners.

**Fix.** If 64 digits that the user has typed have no records, `rare` looks up the torrent too. It counts each owner once.

**Cost.** Such a key takes one more lookup, and has two tries at the torrent in place of three.

**Tests.** `TestScripts/share`, and the script `files/rare`.
