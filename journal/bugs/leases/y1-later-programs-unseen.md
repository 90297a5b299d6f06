# Y1: a node's third IPFS program was never given to readers, and a fifth ended the first

**Found by** a model that tested the gateways, with real Kubos and the program in the libp2p guide.

**How it showed.** Each program was told that its CID was saved. Readers got only the first two, even after those had stopped. A fifth program silently ended the first one's lease.

**Cause.** Three limits went by arrival. Readers took an owner's first 8 addresses, the record took addresses program by program until it was full, and the table kept four leases under a key.

**Fix.** Readers take an owner's addresses in turn from each peer ID, and the record gives each lease an equal share first. No lease pushes out another: a key has room for 8 IPFS programs, which is as many as readers pass on, and a ninth is refused.
The tracker likewise refuses a fifth client, if the other four all answer a handshake. A program may take the place of one that is seen to have ended, since the guide's program has a new ID at each run.

**Cost.** With 8 programs, a Kubo is given one address of each.

**Tests.** `TestEveryProgramThatSharesAKeyIsGivenToReadersOrIsRefused` and `TestAHostIsFoundHoweverOftenItsProgramHasRunUnderOtherIDs` in `ipfs`.
