# A Kubo in no VPN was refused for where its API listened

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the check of Kubo's sockets](x-kubo-names-its-vpns-exit.md).

**How it showed.** Kubo announced the home's own public address, behind a proxy or with QUIC only, and had its API on Docker's bridge. Nothing of it was published. The other way round, any listener on `0.0.0.0` hid that Kubo was bound to a VPN, and its records followed the node to the home address.

**Cause.** Where no socket was at a named port, every TCP listener of the process was taken for the one behind it.

**Fix.** A Kubo that names the node's own address gives nothing away, and is refused only if it listens at an address that has gone. Any of its sockets that is bound to the node's way out, in TCP or UDP, has that interface watched.

**Test.** "Kubo behind a proxy", and "Kubo announces its exit, by QUIC", in `TestClients` failed before.

**Cost.** The node cannot tell what a socket is for. So a Kubo that announces only some other public address is refused if all its listeners beyond loopback are on other interfaces, and is accepted if any is on `0.0.0.0`. Its records then have only that address. One that names an address on a second link to the same router is refused even if it names the home's public address too, since a VPN that has just lost its routes looks the same.
