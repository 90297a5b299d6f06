# When one of two qBittorrents quit, the other's torrent was withdrawn

**Found by** a tester of the gateways, with two real clients.

**How it showed.** Both seeded one torrent on one machine. After one had quit, nobody found the other until its next announce.

**Cause.** The one that quits has closed its port before it says so. The node then looked for another socket of its process, and remembered its verdicts by the program's name, so it took the other copy's. [A stop ends all leases that lead to its socket](x-port-change-outlives-stop.md).

**Fix.** The node remembers which process has a socket, and looks there for each caller. Since it may not be allowed to, a stop from a socket that was only guessed ends another lease only if that no longer shakes hands for the torrent.

**Test.** `TestTwoCopiesOfOneProgramAreToldApart` in `door` and `TestACopyThatQuitsDoesNotEndAnothersLease` in `tracker` failed before.

**Cost.** Each announce reads the list of its process's open files. A node that runs as another user can still end the lease of a second copy that insists on encryption, until its next announce.
