# The home address stayed published for a Kubo that had moved into a VPN

**Found by** a tester of the fixes to the gateways, with a real Kubo. It was caused by [the fix for a VPN that drops](x-kubos-vpn-drops.md).

**How it showed.** Kubo had listened at its address on the LAN, and was then bound to a VPN that the node was not in. Each of its rounds was refused, and each refusal gave all of its old leases another day.

**Cause.** A refusal counted as passing whenever the last lease named an interface, wherever Kubo listened by then.

**Fix.** A lease notes the address at which Kubo was bound. A refused round is made up for only while a socket is still bound there, and only once.

**Test.** "Kubo moves into a VPN" in `TestClients` failed before.

**Cost.** A new field in `leases.jsonl`. If Kubo's VPN is down for two rounds in a row, its files are unpublished until the next one.
