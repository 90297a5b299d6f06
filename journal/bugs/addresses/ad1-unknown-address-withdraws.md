# Saved records were withdrawn while one IP version was merely unknown

**Found by** a model that tested homes and routers on real nodes: `reaching/short-loss-of-ipv4-withdraws` and `reaching/restart-withdraws-ipv6-offers`.

**How it showed.** Ten seconds without a DHCP lease, or a restart while the only member with IPv6 was off, gave readers a settled 404 for saved keys.

**Cause.** Any address in the other IP version was taken to mean that the node knew where it was. A record with nothing left to fill in then became a withdrawal.

**Fix.** A row is judged by the IPs of its last version where the node knows of none and has not seen those die (`Setting.IPsFor`). The backlog signs a withdrawal only if the
version has something that has been taken back, or a lease that is not permitted (`Row.LacksOnlyIPs`).

**Rejected.** Signing the old IP again would keep such records renewed. But a user who has since started a VPN for one IP version would go on publishing the home's address in the other.

**Cost.** A record whose only address is dead stands until it expires. One whose address stays unknown is not renewed. A record with both versions loses the unknown one at its next renewal or change.

**Tests.** `TestRecordsStandWhileTheMachineLacksItsIPv4Lease` and `TestRecordsStandThroughARestartWhileNoMemberHasIPv6`.
