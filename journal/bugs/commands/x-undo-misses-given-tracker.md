# `attach --undo` left a tracker that had been given with `--tracker`

**Found by** a tester of the clients.

**How it showed.** It printed "Took the tracker off 0 torrents", and the records stayed.

**Cause.** It knew its tracker by four exact strings.

**Fix.** It also asks each URL that is on this machine or at the API's host, and at one of the node's ports, whose tracker it is.

**Test.** "the API on the LAN" in `interop`.

**Cost.** A URL that works only from inside a container still needs `--tracker` again.
