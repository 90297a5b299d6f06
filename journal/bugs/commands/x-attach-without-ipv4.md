# On a machine with only IPv6, `attach` cut qBittorrent off from the tracker

**Found by** a model that tested the clients.

**How it showed.** `attach` reported success, and no announce came again.

**Cause.** It gave the client `0.0.0.0`, which the command itself could reach. libtorrent has no socket for that unless an interface has IPv4.

**Fix.** Such a machine keeps the URL on loopback.

**Cost.** None.

**Test.** `TestAMachineWithOnlyIPv6KeepsTheTrackerOnLoopback` in `cmd/lanternway`.
