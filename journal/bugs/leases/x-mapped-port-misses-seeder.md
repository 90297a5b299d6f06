# A later seeder was missed when the router mapped qBittorrent's port to another

**Found by** a tester of the clients.

**How it showed.** Nothing had been fetched 100 s after the seeder came.

**Cause.** qBittorrent announces the outside port, and the node dialled that on this machine.

**Fix.** On Linux, if the announcing process does not have the port, the node dials the one at which it listens on the address that it came from.

**Test.** "a port that the router has mapped" in `interop`.

**Cost.** None. Other systems still dial the announced port.
