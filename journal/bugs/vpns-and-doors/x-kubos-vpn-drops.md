# The home address was published for a Kubo whose VPN had dropped

**Found by** a tester of the gateways, with a real Kubo. It was there at 4a70488 too.

**How it showed.** Kubo listened only at its VPN's address, and was refused. After the VPN's interface had gone, its next call was accepted, and every member found the home address with its peer ID. Where the node had been in the VPN too, the records that it had already followed it to the home address.

**Cause.** The check of the way out let an address pass that was on no interface, since a container's is on none. And only the tracker noted which interface a client was bound to.

**Fix.** An address that is on no interface is refused if a socket on this machine is still bound to it, in TCP or UDP. That goes for the tracker too. The router notes the interface of a Kubo that is bound to one. While the node goes out by another, Kubo's records keep its peer ID and lose the addresses that the node would fill in. They get them back when the VPN returns, since Kubo would not ask again for a day.

**Test.** "Kubo's VPN drops" and "Kubo and the node lose their VPN" in `TestClients` failed before.

**Cost.** A Kubo that is bound to its address on the LAN is refused while that address is gone, and a file that is added then waits for its next round. Only Linux says where sockets are bound, so other systems are as before. Leases from before this fix are covered from Kubo's next round.

A round of such a Kubo's that is refused is made up for as any failed one is. "Kubo's round without a link" in `TestClients` shows that.
