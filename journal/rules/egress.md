# Publishing for other programs

These were the rules in full at 1b7f746a. [The design page](../../docs/design/egress.md) is the one that is kept up to date.

[The guide](../../docs/guides/vpn.md) is for users.

**Invariant.** A program's lease is signed only if nothing shows that the program leaves by another way than the node, and one
of these holds: the machine has never shown a tunnel or a routing policy, the node is bound to an interface, or the user has
confirmed the node's addresses for it.

**Reason.** A record names its owner, and the owner's address record gives the node's address. Leaving the addresses out of
a record therefore hides nothing, and the only safe record for a hidden program is none. A program whose VPN has dropped looks
just like one that never had any, and ports, names and firewall marks do not say reliably which program was in a tunnel. So the
node remembers the tunnel against the whole machine.

The gateways ask before they take a lease, and before they ask for [an introduction](introductions.md#hidden-programs) or pass one on.

| Package | Job |
|---|---|
| `host/routes` | Reads the machine's interfaces, routes and rules |
| `gateway/origin` | Finds which program has called, and where its sockets are bound |
| `gateway/egress` | Judges, takes confirmations, and tells the ledger |

## The machine

| Term | Means |
|---|---|
| Tunnel | An interface that is up with an address, and is point-to-point, has no hardware address, is a TAP device or has a name such as `wg0`. Mobile interfaces are not, and PPP is. IPsec counts if a route sends from a private address that was added beside the interface's own |
| Policy | Any routing rule beyond the default ones, unless it is only for forwarded packets |
| Carrier | A tunnel with a route to any public address, in any table and by any next hop. Or a rule whose own table has such a route |
| Way | The interface by which most of seven public addresses are routed for a user. Nothing is sent to them |

A tunnel or a policy marks the machine for good. That comes from reading all routes, so no one address decides it. On Linux the
kernel tells the node of each change, also while no program has called, and the tables are read only then. Elsewhere they are read
at each judgement, and every tunnel counts as a carrier.

## The program

Each call is reduced to a *source*: the program's name, user and port, and where its sockets are bound. That has nothing to do with
a holder's [sources](holders.md#sources). The lease carries the source's ID, so it gains nothing from another program that later takes
the same port. A source raises no doubt if all of these hold:

1. The caller's socket is in the node's network namespace, and the calling process has the port that it names. A script
   that names a port at which nobody listens is taken at its word. A call counts as a script's only if it has no `key`, and
   either its process is not seen to listen anywhere or its user agent is a language's own, such as Python's.
2. Its sockets are bound to nothing, or to the interface by which the node goes out. A client that listened only on loopback is
   looked at again while that socket is open, since libtorrent does so until its machine has a link.
3. The kernel routes its user's packets by the same interface and gateway as the node's.

Kubo calls only once a day, so its last call also speaks against its earlier ones. A call that publishes an IPNS name gives no peer ID,
so it is judged as the peer whose sockets its process has, without those that exist only for a dial by WebRTC. A node that may not look
into Kubo's process takes the sockets at the ports that Kubo has named. It knows whose a name is only if that is a peer's own ID, if it has
a lease already, or if the attached Kubo has the key. Any other name counts as a peer of its own, of which nothing is seen.

An IPFS program names the public addresses at which its peers have seen it. If one is the node's, that stands in for sockets that
are elsewhere or cannot be told apart. It does not outweigh sockets or routes that lead elsewhere, since the address may be from an old
setting. A BitTorrent client's `ip` is never evidence, since a stranger's URL can set it.

Any other public address or relay that Kubo names may be the home's. In a tunnel the node replaces the addresses by its own, and leaves
out relays that it has not drawn itself from the members' offers. It does so too while the tunnel is down, for a peer that is confirmed only
inside one. A lease that was taken with such an address is withheld in a tunnel until Kubo asks again, which an attached one is made to do.

## Confirmations

A confirmation is for one program or peer ID and some addresses, in IPv6 by their /64. It answers the doubt about the machine, and those
about the program that the user was shown. It notes which side of a tunnel the node was on, once peers have verified the address.

| Given | Applies | Ends |
|---|---|---|
| Inside a tunnel | Only while the node's way is a tunnel | When it is taken back |
| Outside | Anywhere | Also when a new carrier appears, the node is routed into a tunnel, or a program that may be the confirmed one is bound to a tunnel |
| On PPP, which may be the line | As inside | As outside, but for a new link of the same name |

`any` inside a tunnel holds only while every tried address goes by that tunnel, routes leave out at most one public address, and no rule goes by mark or port. Outside, it shrinks to the
addresses of the moment of confirming when a carrier disappears, since the node may have been in that carrier unseen.

## The outcomes

The sources are judged at each call, at each change of the machine, and once a second.

| Standing | When | What [the ledger](ledger.md) does |
|---|---|---|
| `published` | No doubt is open, and the node is sure of its addresses | Signs the leases, for as long as the node has no other address |
| `checking` | A route or an address has just changed, or a reading has failed | Neither signs nor withdraws them |
| `withheld` | A doubt is open | Withdraws them, and keeps them to publish later |
| `withheld` | The only doubt is that Kubo's last call showed nothing of its sockets | Leaves its earlier leases unsigned until the node moves, and then withdraws them |

A failed reading is not remembered. A call during one takes no lease: Kubo's waits for up to 30 seconds, and a BitTorrent client is asked to
come back after as long.

The node is sure of an address that its machine has on the interface by which it goes out. Any other must lead by 8 replies
among polls sent since the change, which liars who are a fifth of the members bring about once in 65,000 tries. Without
that, a program in a VPN that has just come up would be published at the home's address, which stands for some seconds more.

A source that is published has a *permit*, which names the node's addresses for which it has passed. The ledger orders the records against
the address record. A new address is published, in that or in any other record, only once the records that lack a permit
for it have been withdrawn. A lease is first shown only once the address record has left the old address. Each step waits for
one try, so that full or silent holders cannot hide a node. A node that strangers can reach holds back its
announcement to the members for as long. The peers that it talks to meanwhile, such as the holders that take the withdrawals, do see the new address.

## What is stored

`programs.json` in the data folder has the machine's mark, the sources and the confirmations. Permits are not stored, so after a start nothing is
signed for a program until it has been judged again. A lease whose source is not in the file is withheld until its program's next call.

A file without a `format` is migrated once, at opening. Any program that was seen in a VPN marks the machine. Each source that was published
gets a confirmation of its own for that address, so its leases are renewed there, and only new keys wait for the user. Leases from before
protocol 3 are treated alike, as those of a program named `before-upgrade` that is bound to nothing.
