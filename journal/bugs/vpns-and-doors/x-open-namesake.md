# An open client is withdrawn if a namesake in a VPN starts before it

**Found by** a model that tested the gateways, on real processes.

**How it showed.** A published client was stopped, another of its name started bound to a VPN, and the first started again beside it. The first one's torrent was withdrawn as `left-vpn`. On a fake machine the same happens after an upgrade, at the hidden client's next announce. `lanternway confirm` brings it back.

**Cause.** The node tells two clients of one name apart only if the open one is listening at its port when the other is first seen in the VPN. Otherwise they may be one client that has changed its port. The earlier format has no ports.

**Fix.** None has been tried, and the bug is open as `open-namesake`. Going by a listener at the VPN's port [has published a hidden client](x-vpn-memory-regressions.md). A fix must know whose that listener is.

**Tests.** `TestAnOpenClientKeepsItsRecordsIfItStartsAfterANamesakeInAVPN` and `TestAnUpgradeKeepsAnOpenClientBesideANamesakeInAVPN` in `egress` are expected to fail.
