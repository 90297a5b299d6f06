# S2: a newcomer without a count trusted whoever answered (partly fixed)

**Found by** the run on 50,000 nodes, and then a model that checked histories of real nodes.

**How it showed.** A node was started with four `--bootstrap` peers, of which three lied and one had left. It called 4 of 4 records saved on liars' receipts, and gave old versions.

**Cause.** Without a count of 16 or more, all doubt was switched off, and one answer among fewer than six peers introduced the node for good. The lab had been changed to give just such nodes a count.

**Fix.** Such a node now settles nothing, saves nothing and stays unlisted until a founder or its link's maker answers, or each of its other bootstrap peers has answered or is listed. The lab's exception is gone.

Wanting an answer from each would be safer. With 5% of pairs blocked it would stop a fifth of the newcomers with four peers for good, by calculation. So a listed one will do. Liars who go on listing honest members that have just died still get past that. To close it, a newcomer needs a sealed reply from the silent peer through another member, which the protocol does not have.

**Cost.** A node whose `--bootstrap` names a peer that left long ago does not work until it has a link, or that peer is left out. Among several zones that goes for any silent one.

**Tests.** `TestANewcomerWithoutACountWaitsForItsOneHonestBootstrapPeer`, `TestANewcomerWithoutACountWorksThoughAListedBootstrapPeerIsBlockedFromIt`, and the script `checked/known-newcomer-reaches-only-liars`. `TestANewcomerWithoutACountIsNotMisledBySybilsWhoListItsDeadBootstrapPeer` is expected to fail.

**What is left.** Two cures were built, in which a silent bootstrap peer counts only once a witness shows its heartbeat. Liars cannot forge one. Neither was kept, since each makes [S10](s10-stale-bootstrap-peer.md) worse. These runs are simulated.

| A listed peer counts | Ten liars list a peer that died 0, 2 or 20 minutes ago | One of six bootstrap peers of 20 honest members died as long ago | One of three is blocked: first answer |
|---|---|---|---|
| Always, as now | Misled in all three | Works in all three | 3.1 s |
| With a heartbeat from after the newcomer's start | Never misled | Still times out after 30 minutes, in all three | 14 to 20 s |
| With one of the last 55 s before that start | Misled in the first | Works in the first only | 3.1 s |

No rule in the newcomer can do better. The liars run the honest program, so it hears the same from them as from a whole community of ten in which that peer has just died. A rule that stops it among the one stops it among the other,
and one bootstrap peer is then indispensable. `TestANewcomerWithoutACountWorksThoughAListedBootstrapPeerHasJustDied` has that second community. Only knowledge from outside tells them apart, which a link or a founder gives.
