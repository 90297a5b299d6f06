# A BitTorrent client in a container inherits the confirmation of another that had its IP

**Found by** a model that fixed the gateways, from the code.

**How it showed.** On a fake machine, a container's client is confirmed. Another of the same name, with another version and port, then calls from that IP, and is published at the home's address although it may be in a VPN.

**Cause.** A BitTorrent client has no lasting ID, so [its confirmation goes by its name and IP](x-confirmation-goes-by-ip.md).

**Fix.** None has been tried, and the bug is open as `inherited-confirmation`. Going by the port too would end the confirmation of a client that picks a new port at each start.

**Test.** `TestAClientInAContainerInheritsNoConfirmationWithItsIP` in `egress` is expected to fail.
