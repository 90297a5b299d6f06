# A BitTorrent client in a container inherits the confirmation of another that had its IP

**Found by** a model that fixed the gateways, from the code.

**How it showed.** On a fake machine, a container's client is confirmed. Another of the same name, with another version and port, then calls from that IP, and is published at the home's address although it may be in a VPN.

**Cause.** A BitTorrent client has no lasting ID, so [its confirmation goes by its name and IP](x-confirmation-goes-by-ip.md).

**Fix.** A confirmation for a client elsewhere or behind a forwarder holds for its port. If several programs have called from one IP, the user must say which is meant: the seeded test showed that confirming the open one after a swap also published the leases that the hidden one had left there. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** Such a client needs a fixed port. One with the same name, IP and port sends the same bytes as a restart of the confirmed one, and is still taken for it.

**Test.** `TestAClientInAContainerInheritsNoConfirmationWithItsIP` in `egress`.
