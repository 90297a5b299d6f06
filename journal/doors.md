# Which addresses the doors pass on

**Problem.** A program dials whatever the tracker or the IPFS router gives it, and anyone can sign a record. A review had the router pass on
`/unix/var/run/docker.sock`, `/dns4/192.168.1.1/tcp/80/ws`, and all 68 addresses that fit in one record. The router had looked only for private IP addresses.

**A list of what is allowed.** Multiaddr has some 40 protocols and gains more, so refusing the bad ones would fail again. `vet` allows a host, a port and
known transports, and both doors use it.

**Names** were the hard part.

| Option | What is wrong with it |
|---|---|
| Resolve the name, and check the result | Its owner can give the program another answer a moment later, and each lookup tells the owner who is reading |
| Refuse all names | Browsers can reach an IPFS peer by WebSocket only under a name |
| Allow public names under TLS | A name can still lead inward, as far as a TLS handshake |

We chose the last. Its cost is that `/dns4/example.org/tcp/4001` is dropped. A Kubo at home loses nothing by that, since the node fills in its IP address.

**Few for each owner, in turns.** The tracker passes on 4 and the router 8, which is Kubo's four transports over both IP versions. A cap alone would still let the first owner on a page
name 8 peer IDs, and so fill the part of the answer that a program reads. So every owner's first address comes before anyone's second. Duplicates are removed after that. The tracker used to remove them
before, which let a liar push a real provider to the back by naming that provider's address as its own fourth.

**Not done: a cap for each host.** It would stop 50 Sybils from all naming one victim. But they could then name a real provider's host with wrong ports, and use up its share.
[The threat model](../docs/threat-model.md#the-local-listeners) has what is left.
