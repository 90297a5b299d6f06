# Binding a running qBittorrent to its interface withdraws its torrents

This bug is open.

**Found by** a model that tested the connectors, on real processes.

**How it shows.** Three seeds were published, and qBittorrent's network interface was then set to the machine's only one. Within 45 s none was found, although the client still listened at the published address. They came back with its next announce, after four and a half minutes. Commit 6c279caf keeps them.

**Cause.** libtorrent closes its other sockets and makes no announce. The node [takes a client that no longer listens on loopback for gone](client-quits-without-a-word.md).

**Why it is not fixed.** The node could see that the port is still open at another address. But that is also so when the user has just moved the client into a VPN, and the home's address should then be withdrawn at once, as it now is.
Telling the two apart takes the rule for VPNs, which judges only calls. That was not built.

**Test.** `TestAClientThatHasLeftLoopbackForItsInterfaceDeniesNothing` is expected to fail.
