# After a restart, a waiting qBittorrent heard of a seeder only five minutes later

**Found by** a tester of the gateways, with real clients.

**How it showed.** The download took 298 s, and 37 s without the restart.

**Cause.** The list of downloads that wait for a seeder was in memory only.

**Fix.** At a start the tracker watches the latest 40 downloads among its leases.

**Test.** `TestAWatchOutlastsARestart` in `tracker` failed before.

**Cost.** Up to a lookup a second for five minutes after a start.
