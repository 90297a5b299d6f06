# An IPNS update whose caller hung up withdrew the saved name

**Found by** a model that tested the clients and connectors, on real processes.

**How it showed.** On a machine with thousands of processes, calls to publish a name timed out, and 13 of 200 saved names then had no record. It was repeated for 5 of 5 names with 60,000 open files on the machine.
The caller hung up within 250 ms, and another program closed its ports meanwhile. With either of those left out, no name was lost.

**Cause.** The node looks through `/proc` to find whose each listening socket is. If it finds a process for neither a socket nor the caller, it takes that for a lack of rights, and counts the socket as the caller's.
But here both had merely closed. The caller seemed to be bound to another address, so the name's lease was withheld.

**Fix.** An IPFS program's call to publish is dropped if its connection has gone before its process was found. That was so only for calls that seemed to be passed on.

**Cost.** A node that may not look into processes now drops every such call whose caller has hung up by the time that it is judged. It already did so if the caller had gone a moment earlier.

**Tests.** `TestAnIPFSProgramThatHasHungUpIsNotJudgedByAnothersSockets` in `egress`. The script is not in `lab/scripts`.
