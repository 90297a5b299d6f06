# X: after most members had left, IPFS peers and version 2 hashes could not be found

**Found by** a model that tested [the fix of Q2](q2-silence-taken-for-absence.md), which caused it, on real processes.

**How it showed.** With 12 of 20 members stopped, every lookup of a running IPFS program's ID timed out. So did `find` with the 64 digits of a saved torrent.

**Cause.** Both may stand for either of two keys, and went on to the second only if the first was not found. A key without records now times out at such a time.

**Fix.** The second key's records are also used if the first has timed out. If it has none either, the time-out stands.

**Cost.** While a node's own record cannot be had, what others say of its ID is passed on. libp2p checks the ID of whoever it dials.

**Tests.** `TestAProgramIsFoundThoughNobodyCanSayThatNoNodeHasItsID` in `ipfs`, and `TestAnInfoHashIsFoundThoughItsDigitsTimeOutAsAFilesHash` in `cmd/lanternway`.
