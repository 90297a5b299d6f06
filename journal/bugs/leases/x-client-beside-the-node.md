# A client on another machine was published at the node's address

**Found by** a tester of the gateways, by reading, and then shown on real processes.

**How it showed.** Where no NAT stands between a home and its peers, as in a private network or in IPv6, downloaders were sent to the node's machine, where nobody listened.

**Cause.** Every announce was given the node's own public addresses.

**Fix.** A client on the link where peers see the node is published at the address that it came from, if the network allows that. It never gets the node's IPv6 address. A container, or a machine behind the node, is on another link and is published as before.

**Test.** "a client on another machine" in `interop` failed before.

**Cost.** Such a client's new address is published only at its next announce, and it has only the IP version that it announced in, beside a NAT's.

A tester of this fix showed that two such clients with the same port were never given each other, since the tracker left out every address of its own record with the asker's port.
It now leaves out only the asker's machine. `TestClientsWithOnePortOnTwoMachinesAreGivenEachOther` in `tracker` failed before.
