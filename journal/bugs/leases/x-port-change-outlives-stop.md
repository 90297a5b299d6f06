# After a client's port had changed, a stop did not withdraw its torrent

**Found by** a tester of the clients.

**How it showed.** The record kept the dead port for up to 40 minutes.

**Cause.** A client was known only by its port.

**Fix.** An announce from this machine ends the same program's leases on that torrent at ports that are now closed. A stop also ends those under other ports that lead to the same socket.

**Test.** `TestAClientThatChangesItsPortLeavesNoLeaseBehind`.

**Cost.** Two copies of one program that share a torrent each get a local connection when the other announces.
