# An open client is withdrawn if a namesake in a VPN starts before it

**Found by** a model that tested the gateways, on real processes.

**How it showed.** A published client was stopped, another of its name started bound to a VPN, and the first started again beside it. The first one's torrent was withdrawn as `left-vpn`. On a fake machine the same happens after an upgrade, at the hidden client's next announce. `lanternway confirm` brings it back.

**Cause.** The node tells two clients of one name apart only if the open one is listening at its port when the other is first seen in the VPN. Otherwise they may be one client that has changed its port. The earlier format has no ports.

**Fix.** A sighting that may be a namesake's withdraws nothing. The leases that are published are renewed where they are, and only new keys wait. The node knows a run of a program by its socket's inode, so it also sees when the two are running side by side, and then publishes new keys too. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** If the open client restarts while the hidden one is off, its new torrents need a confirmation, and all of them do once the node has moved.

**Test.** `TestAnOpenClientKeepsItsRecordsIfItStartsAfterANamesakeInAVPN` and `TestAnUpgradeKeepsAnOpenClientBesideANamesakeInAVPN` in `egress`.
