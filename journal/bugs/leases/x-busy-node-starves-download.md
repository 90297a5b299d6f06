# A download got no peers while the node was busy with another client's seeds

**Found by** a developer, on running G8's script for aria2's magnet links again.

**How it showed.** While Transmission announced 300 seeds, up to three of five aria2 downloads had nothing after two minutes, in about half of the runs. Those whose logs were read had been told "the node is too busy".

**Cause.** The seeds' ration allows a burst that can fill the node's queue for some seconds. The tracker passed the refusal on with no peers, and aria2 did not recover from that in time.

**Fix.** The lookup for a download is tried again for up to 8 s while the node is busy. So is that of a client which has announced few seeds, since aria2 calls itself one.

**Tests.** `TestADownloadWaitsOutABusyMoment` in `tracker`.

**Cost.** On a busy node such an announce takes up to 8 s longer.
