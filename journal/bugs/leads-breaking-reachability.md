# Breaking the fixes to reachability

A model that wrote none of them read [the fixes for open ports that were called closed](addresses/ad5-open-port-called-closed.md) and [those for neighbours and LANs](addresses/ad7-neighbours-and-lans.md).
It then tested 287fc50f for a quarter of an hour, with unchanged programs behind Linux routers in network namespaces. "Before" is a build of protocol 5 from before those fixes.

Both finds come from 57dafae4, which has since been undone, and take no liar. In both, seven servers are joined by a home with no forwarded port, whose router lets in every port of a host that was sent to.
That home serves until a stranger fails to get in. While it serves, a record is called saved although only seven reachable peers have signed, which breaks the first promise. No wrong lookup was seen.

## A client that was kept out later proves the port open

**How it shows.** One client joins and stays, and the home steps down after a minute, as it should. At 603 or 604 s after its start it serves again, although a stranger's datagrams do not get in.
A PUT gives 200 with its receipt. Three more clients then join, and it still serves 90 s later. The script is `shunned-client-proves-a-closed-node`.

| Router | Outcome |
|---|---|
| Incoming datagrams renew its memory of a host, which lasts 120 or 300 s | Broken in 3 of 3 runs |
| Only outgoing ones do, but Linux's connection tracking keeps a flow that is in use | Broken in 1 of 1 |
| The first router, with the build from before | The home was still a client at 724 s, in 1 of 1 |

The second router was meant as the control. A shorter run there showed the client's flow still alive after the host's own entry had expired. No run had a router that ends a flow in use, so the earlier build is the only control.

**Cause.** `askAgain` opens the router to the client. `Shuns` then keeps the node from answering, so that `Acquaintances` forgets the client after 5 to 10 minutes. That assumes that the router forgets too.
But the client goes on sending every few seconds, and that keeps the router open, as RFC 4787 allows. Its next datagram passes for a stranger's, and `enter` takes it as a proof.
By the code, that proof outweighs all failures for an hour.

**An untried cure.** A host whose datagrams still arrive is no stranger. So a request from a shunned host could renew its place in `Acquaintances`.

## Clients behind a pool of addresses never confirm a failure

**How it shows.** Two clients join and stay. Their NAT has a pool of 64 addresses, and gives a new socket another of them than the node's own has. The home still served after 200 or 300 s, in 3 of 3 runs,
and a PUT gave 200 with its receipt. It stepped down after 62 to 64 s with the build from before (2 of 2), with one address for each client (1 of 1), and with pools of four, where one client's sockets shared an address (1 of 1).
The script is `pooled-client-excuses-a-closed-node`.

**Cause.** The node opens its router to the address that the witness sees. The second knock comes from a new socket, and so from another address, which the router still keeps out.
The client is taken for blocked, and is an acquaintance from then on. Any client with one address ends this, so it matters only in a small community.

**An untried cure.** The second knock could come from the client's own socket. It has only to show that the path works.

## What held

Each was run once, behind a router that gives random source ports and forwards 7500 to a desktop. A laptop in that home listened at 7500 too.

- The desktop served after 4 s. The laptop stayed a client, and did not sign.
- The desktop kept its port across a restart, and followed a new IP within 10 s.
- When the forwarding went to the laptop, the desktop stepped down after 52 s, and the laptop served after 68 s.
- Restarted without the forwarding, the desktop stepped down after 2 s. It served 18 s after the forwarding came back.

## Leads

These come from reading, and none was run. No run had a liar, a VPN or IPv6.

- A lying helper can name any public address in a Probed. A member without a recent proof then sends that address up to three Pings for each such reply. The liar can also name honest clients, which makes them acquaintances.
- A witness remembers only its last eight clients. Among hundreds of clients, the one that is named may be gone before the second try, so a closed node may step down late.
- A client whose path is down for the first knocks and back for the second is taken for kept out. An open member without a proof then steps down, and shuns the one host that could clear it.
- `scorePort` runs only while `mayJudge` holds. While most members are silent, a node whose forwarded port has gone keeps that port, even if the one that peers see is open.
- A node that tries port 7500 has members knock at whichever housemate or neighbour has that port. The desktop above counted those knocks as `forged`.
- The test of a spare port binds a port from 10,000 to 31,999 on the node's own interface and address. No way for it to pass a VPN was found, except perhaps one that routes by source port.
- The comments on `subnet_limit` in the network file and in `Network` do not say that private addresses are now exempt.
