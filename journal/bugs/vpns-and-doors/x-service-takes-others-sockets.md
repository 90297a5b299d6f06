# A node that ran as a service took other programs' sockets for Kubo's

**Found by** a model that tested the clients.

**How it showed.** Starting qBittorrent made the next `ipfs name publish` withdraw the name. A Kubo in a VPN that called through a forwarder was published, because its user had some other port open.

**Cause.** A node that may not look into a process goes by its user, so every socket of that user passed for the caller's.

**Fix.** Such a node takes the sockets at the ports that Kubo has named, in this call or in its last provide, and asks the attached Kubo whether it has a name's key. The user's other sockets count only if they are unbound, no unexplained port is bound to a tunnel, and the call is for a name or names the node's address.

**Cost.** Beside such a node, a Kubo that names neither a port of its own nor the node's address must be confirmed.

**Tests.** `TestAServiceTakesNoOtherProgramsSocketForKubos` in `egress`.
