# `attach --undo` withdrew nothing if qBittorrent's port was left to chance

**Found by** a tester of the clients, on real processes.

**How it showed.** With qBittorrent's port set to "Any", it exited with 0 and the torrents stayed published.

**Cause.** The command went by the port in the client's settings, which is all that its remote control tells.

**Fix.** On Linux it asks the system at which ports the process behind the remote control listens.

**Test.** "undo at another port" in `TestBitTorrentAtHome` failed before.

**Cost.** None. For a client on another system or machine, or of another user unless the command is run as root, it is as before: the lease runs out within 40 minutes.

A tester of this fix showed that it also withdrew a second qBittorrent whose Web UI had the same port at another address. Where several have that port, the command now goes by the settings, as `TestThePortsOfTwoCopiesWithOneControlPortAreNotMixed` shows.
