# S2: a newcomer without a count trusted whoever answered (partly fixed)

**Found by** the run on 50,000 nodes, and then a model that checked histories of real nodes.

**How it showed.** A node was started with four `--bootstrap` peers, of which three lied and one had left. It called 4 of 4 records saved on liars' receipts, and gave old versions.

**Cause.** Without a count of 16 or more, all doubt was switched off, and one answer among fewer than six peers introduced the node for good. The lab had been changed to give just such nodes a count.

**Fix.** Such a node now settles nothing, saves nothing and stays unlisted until a founder or its link's maker answers, or each of its other bootstrap peers has answered or is listed. The lab's exception is gone.

Wanting an answer from each would be safer. With 5% of pairs blocked it would stop a fifth of the newcomers with four peers for good, by calculation. So a listed one will do. Liars who go on listing honest members that have just died still get past that. To close it, a newcomer needs a sealed reply from the silent peer through another member, which the protocol does not have.

**Cost.** A node whose `--bootstrap` names a peer that left long ago does not work until it has a link, or that peer is left out. Among several zones that goes for any silent one.

**Tests.** `TestANewcomerWithoutACountWaitsForItsOneHonestBootstrapPeer`, `TestANewcomerWithoutACountWorksThoughAListedBootstrapPeerIsBlockedFromIt`, and the script `checked/known-newcomer-reaches-only-liars`. `TestANewcomerWithoutACountIsNotMisledBySybilsWhoListItsDeadBootstrapPeer` is expected to fail.

**What is left.** A dead bootstrap peer that liars list sends a newcomer the same datagrams as a blocked one that honest members list. Three signs of life were weighed, and none was built. A renewed announcement takes up to 20 minutes. A heartbeat from after the start takes up to one period, for a third of the newcomers with eight peers, by calculation. Any fresh heartbeat is quick, but still passes a peer that died in the last minute. A request that has a member fetch a signed nonce from the silent peer would close the gap. It adds to the protocol, and a bootstrap peer that has just died would then stop a newcomer as one that left long ago does.
