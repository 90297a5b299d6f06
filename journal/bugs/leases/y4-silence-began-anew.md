# Y4: a departed client's library stayed published while its node kept restarting

**Found by** a model that read the code.

**How it showed.** With a restart every 20 minutes of virtual time, a library's lease outlasted two hours of silence, where 32 minutes are promised.

**Cause.** A library's announces are noted only in memory, so each start began the count anew.

**Fix.** For a client that has not been heard since the start, the silence is written down after 1, 2, 4, 8 and 16 minutes. An announce clears it. The time for which the node is off does not count, since the client could not be heard then.

**Cost.** By the code, up to six writes for each lease of a client that has gone, and none for one that is heard within a minute of the start.

**Test.** `TestALibraryWhoseClientHasGoneEndsHoweverOftenTheNodeRestarts` in `lease`.

## What stays open

A Kubo that is not attached gets back the records that ran out while its node was off only at its next round. In one history it still has the file, and its round failed while the node was off. In the other the file was unpinned meanwhile.
The node's disk and Kubo's sockets are the same in both, and only Kubo's RPC API can tell, which the user gives the node by attaching. Reviving the records was [the other half of this bug](y4-restart-forgets-and-revives.md).

A restored node withdraws an IPNS name that it learns of only from its holders. In one history the name was published at home after the backup, and in the other inside a VPN. A name's record has no IPs, so the two look alike, and keeping it would tie the second to the home.
Leaving it undecided would hold back the node's address for as long as the name lives. A cure needs the IPs in that record, which changes the protocol.
