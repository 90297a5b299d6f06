# A Kubo that announced the node's address lost it with a change of link, or followed the node out of a VPN

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the second form of the check of its sockets](../vpns-and-doors/x-kubo-refused-for-another-socket.md).

**How it showed.** A Kubo in no VPN, with its API on the LAN, lost its address when the machine changed to Wi-Fi. And a file that a Kubo in a VPN added just after the VPN had lost its routes was published at the home address.

**Cause.** The node cannot tell what a socket is for, and each guess was acted on by dropping the address or by following the node with it.

**Fix.** A lease keeps the public address that Kubo named. While Kubo may be bound to another way than the node's, that is published as it is. It gives nothing away, and is still right after a change of link.

**Test.** "Kubo announces its VPN's exit" in `TestClients` failed before.

**Cost.** A new field in `leases.jsonl`. If the home's address changes meanwhile, such records have the old one until Kubo's next round. A Kubo with no TCP listener, or with one on `0.0.0.0`, can still be followed home if its very first call comes in the seconds after its VPN has dropped. "Kubo first calls after the drop" is expected to fail.
