# Introductions

These were the rules in full at 1b7f746a. [The design page](../../docs/design/introductions.md) is the one that is kept up to date.

[The guide](../../docs/guides/routers.md) is for users.

Most providers are behind routers that let in only replies. If both programs send to each other by UDP at about the same time, each router takes the
other's datagrams for replies. An *introduction* tells the provider when to do that, and toward whom. It carries a key, a port and the program's own ID, and never file data.

**Invariant.** A program is told to dial only an IP address at which the caller has just answered the provider's own node, and only for a key under which
that program is published.

`internal/dht/intro` has the protocol. `internal/gateway/meet` decides whom to call, and the tracker and the IPFS router make their programs dial.

## The four steps

```
 reader's node              provider's 16 witnesses           provider's node
      │── 1. PassRing ───────────────▶│── 2. Ring ────────────────▶│
      │── Ring, which opens the reader's router and is dropped ──✕ │
      │◀──────────────────── 3. CallBack, with a proof ────────────│
      │───────────────────── 4. Wish: proof, key, port ───────────▶│
```

A provider's [heartbeats](online.md) hold a path open from each of its witnesses, and one honest witness is enough. A ring says only who calls and from where, and is
not believed. The provider answers it straight to that address, with a number that it has derived from a secret, the caller's key and the caller's IP address. Only a wish that repeats the number counts.

A reader rings up to three times, and gives up after 5 seconds. Nothing answers a wish, so the reader sees the same whether the provider has the key, has a hidden program, or has blocked it.

## Reach

A heartbeat says for each IP version whether its node is open to strangers, or behind a router that keeps its port, or behind one that changes it. The node knows that from
[the address that others see](addresses.md). A reader compares that with its own, so `reach` costs no packet.

| The provider's node | The reader's node | Reach |
|---|---|---|
| open | any | direct |
| any other | open | by introduction: the provider dials |
| keeps ports | keeps ports | by introduction: both dial |
| changes ports | not open | unreachable |
| not open | changes ports | unreachable |

It is also unreachable if the two have no IP version in common, or for ten minutes after an introduction has failed. Behind one shared router it is not known.
An unreachable provider is still given to the program, last among those online, since the verdict is about the nodes' ports and the program's own may be forwarded.

## Making programs dial

| Program | How it is told |
|---|---|
| qBittorrent, and others on libtorrent | The node connects as a peer, and sends the holepunch extension's `connect` (BEP 55) |
| Transmission | The node connects as a peer, and gives the caller's address as a further one of its own (BEP 10) |
| Kubo | `swarm connect` by its RPC API, after `lanternway attach kubo` |

The reader's program dials because it has been given the provider's address. One answer leads to 6 introductions at once, drawn at random, seeders first. While all fail, 6 more follow, up to 18. A BitTorrent download is
introduced to an open node only once it has got nothing by dialling.

libtorrent needs one thing more. It dials a tracker's peer once by uTP and then for 15 seconds by TCP, and meanwhile may turn that peer's own call away.
So where all seeders need an introduction, the node leaves them out of its answer and then names them by `connect`, which libtorrent tries twice by uTP. A node that is open first gives them two seconds to dial.
Two dials that cross may both be dropped as duplicates, so a downloader is told four times in 20 seconds, and a seeder twice. aria2 and rtorrent have no uTP, and are introduced only if their node is open.

### Waiting downloads

Each `connect` makes libtorrent start over with uTP, and after three failures it no longer tries TCP. So a download that waits is told of a peer sparingly:

- never twice within 12 seconds, under either hash of a hybrid;
- of an open peer again only after 100 seconds, unless its record has changed or it has been offline;
- not at all of one that is offline.

libtorrent also loses dials at its limit of connections. So the waiting downloads of one client share 200 fellow downloaders, and each gets all its seeders.

### Who dials first

Transmission must not dial before libtorrent. It repeats a dial after 3 seconds, so both dials would get through, and the two clients often keep different connections.
A node does not know the other's client. So where Transmission announces and needs an introduction, the order is always this:

| After the wish | Who dials |
|---|---|
| At once | A libtorrent that is called |
| About 1 s | The Transmission that has announced. Its node holds the answer until 0.6 s after the wish, or for 2 s if there is none. It leaves out the owners who are offline, who would delay the dial |
| About 2 s | A Transmission that is called, since telling it takes that long. So the caller goes first, which a router without a firewall for itself needs |

## Hidden programs

A wish ties the node's address to a key, as a lease does. So the gateways ask for an introduction, and pass one on, only for a program that [the rule for VPNs](egress.md)
publishes at that moment. A client in a VPN of its own therefore calls nobody, and dials no caller even for a key that the user has provided by hand.

## What an attacker can do

| It tries to | What happens |
|---|---|
| stop an introduction, as a witness or a lister | That works only if no honest witness passes the ring on |
| send a provider's program to a victim | It would need the proof, which goes only to the victim's address. It can choose a port at its own IP address, which it may share with others |
| send a provider's node to a victim | A witness can. Each ring causes at most one datagram, shorter than the ring, and a provider takes 10 a second from one witness after a burst of 128 |
| send a reader's node to a victim | An owner can name the victim in its heartbeat, as it can in its record. The victim gets up to five short datagrams for each introduction. A lister can name it as up to 16 witnesses, as in a check of who is online |
| flood a provider | A witness passes on one ring in 2 seconds from one address after a burst of 8, 5 a second after 64 from all who have shown their address, and as many from the rest. The provider tells its programs of at most 5 a second |
| keep others from a provider | Forged addresses only delay a reader until its second ring. **With real ones it works in part:** beyond 10 of them, a reader gets only its share of those 5 a second |
| learn what is wanted | A witness sees who calls whom, as it does in a check of who is online, and not the key |
| pass data through a witness | A ring has 16 bytes of the caller's choice, at those rates, and no program sees them |

## What it costs

A reader sends each witness one datagram of about 210 bytes and gets one back. For a provider outside its own zone it first asks 8 listers. Nothing is sent while nobody calls.

[The journal](../introductions.md) has what the clients do and the designs that lost, and [protocol/introductions.md](../../docs/protocol/introductions.md) the bytes.
