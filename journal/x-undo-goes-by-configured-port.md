# `attach --undo` withdrew the wrong client if qBittorrent's port was taken

**Found by** a tester of the clients, on real processes.

**How it showed.** aria2 had port 6881, so qBittorrent listened at another. `--undo` withdrew aria2 and left qBittorrent published. With the port set to "any" it withdrew nothing.

**Cause.** The command went by the port in the client's settings, which is all that its remote control tells.

**Fix.** On Linux it asks the system at which ports the process behind the remote control listens.

**Test.** "undo at another port" in `TestBitTorrentAtHome` failed before.

**Cost.** None. For a client on another system or machine, or of another user unless the command is run as root, it is as before: the lease runs out within 40 minutes, and the other client's next announce mends its own.
