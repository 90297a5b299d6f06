# A second socket on the LAN let a Kubo in a VPN be followed home

**Found by** a tester of the fixes to the gateways, with a real Kubo.

**How it showed.** Kubo announced its VPN's exit, and had its API on the LAN. A file that was added just after the VPN had dropped was published at the home address.

**Cause.** The socket on the LAN was then on the node's way out, and was taken for the one that mattered.

**Fix.** The socket that Kubo's last lease names counts for as long as it is open.

**Test.** "Kubo has its gateway at home" in `TestClients` failed before.

**Cost.** A Kubo in no VPN that announces the home's address, and has some socket on the LAN, keeps the address that it named when the whole machine goes into a VPN, until its next round. One behind a proxy, with its API on another interface, keeps it when the home's address changes. Both are [what it named itself](../leases/x-kubo-announces-and-links-change.md).
