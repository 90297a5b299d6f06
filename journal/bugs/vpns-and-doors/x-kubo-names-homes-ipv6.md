# Kubo's records had the home's IPv6 address inside a VPN, and dead ones outside

**Found by** a model that tested the clients.

**How it showed.** With the whole machine in a VPN, every member got the IPv6 address of the home's line. Without one, a week's temporary addresses pushed the working one out of readers' answers.

**Cause.** Kubo names the address of every interface, and the node kept any public one that was not its own.

**Fix.** A public address of the machine's is replaced by the node's if the node is in a VPN, has been in one, or if the address is temporary. A stable one stays, since a router may have opened the port only there. A lease that has kept one is withheld when a VPN comes up.

**Cost.** Such leases are not published in the VPN until Kubo asks again. An attached one is made to within 30 s.

**Tests.** `TestTheMachinesOtherAddressesArePublishedOnlyOutsideAVPNAndIfTheyAreNeeded` in `ipfs`, and `TestRecordsWithAnAddressOfTheHomesDoNotFollowTheNodeIntoAVPN` in `egress`.
