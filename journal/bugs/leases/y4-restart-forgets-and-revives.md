# Y4: a restart forgot acknowledged stops, and revived records that had run out

**Found by** a model that tested the gateways.

**How it showed.** Of 400 torrents that a library's client had stopped, about 300 were still published 7 minutes later if the node was restarted. A node that was started after 30 hours published a file again that Kubo had unpinned.

**Cause.** A library's stops were noted only in memory. And a start extended every lease of the router that the ledger still had, live or not, to [make up for a missed round](x-missed-round-not-made-up.md).

**Fix.** The time of a stop goes into the lease's note on disk, which takes no publish. A start extends only live leases. Only Kubo knows whether the others are still true, so the node asks an attached one to provide its files again.
A libp2p host in the node's own process cannot have missed a round, so its leases are no longer extended.

**Cost.** Each stop of a library is a write, and so is the announce that undoes it. A Kubo that was set up by hand is not asked, so what ran out while its node was off comes back at its next round.

**Tests.** `TestALibrarysStopOutlastsARestart` in `lease`, and `TestAStartRevivesNoLeaseAndAsksKuboInstead` in `ipfs`.
