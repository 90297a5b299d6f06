# S7: a moved founder invited to its old address, and its second machine could do nothing (partly fixed)

**Found by** a model that tested the operator's tools.

**How it showed.** After the only reachable node's folder was moved, its links had the old server's address. A second machine on a founder's LAN, behind a router without a hairpin, joins and then times out.

**Cause.** The address on disk was preferred to the machine's own, though nobody had confirmed it. The second machine uses the founder's LAN address only to join and gossip, and takes no reply from it as a sign that its line works.

**Fix.** A node that nobody has reached since its start, and whose machine has another public address, asks for `--host`.

Once a member that was also found on the LAN has missed a request, its requests go to both addresses, until something comes from the listed one. Replacing the address would have let anyone on the LAN silence a member, and could have put a private address into lists. Such a member counts as one in the same home, so it does not hide an outage.

**Cost.** Each request to such a member is sent twice.

**Tests.** `TestANodeThatMayHaveMovedAsksForItsHostAndGivesNoAddressAway`, and the script `running/moved-founder-invites-to-old-address`. `TestAFoundersSecondMachineWorksWithoutAHairpin` and `running/founders-second-machine-cut-off` show the second machine.

**What is left.** A model that tested this fix found that nobody tells the second machine its public address. Taking the housemate's would publish the home if the machine is in a VPN, so that was not built. The test's last check is expected to fail.
