# Home routers, the upload cap, and two IP versions

## Port mapping

NAT-PMP is tried first, since it is one small exchange, then UPnP. The mapping is checked every 30 s, which is also how a
restart of the router is noticed. Only the formats of `goupnp` are used: its discovery multicasts to the LAN and then fetches
any amount from any URL that is named. Ours sends the search to the gateway alone, dials the gateway whatever a URL says, and
stops at 64 KiB or 3 s. The price is that a router which answers only multicast searches is missed. No router but miniupnpd
was tried, so how common those are is not known. PCP, and IPv6 pinholes, are not done.

A mapping is a hint. Strangers decide the role, except in a network so small that the node has lately talked to everyone.
There it serves if the address that peers vote for is one that the router, or the user with `--port-mapping manual`, says is
forwarded. Without that flag, a port forwarded by hand in a small network would never count. Since [the audit](audit.md), a
knock must also get through.

Real processes in network namespaces, behind masquerading and miniupnpd 2.3.1, with 12 other members
(`go test ./interop -run Homes -v`):

| | |
|---|---|
| the mapping is back after the router restarts, by either protocol | 30 s |
| `lanternway peer` gives a client's new address after the router's changes | 20, 28 and 33 s in three runs |
| the same, after 10 s of pause and a move to another LAN | 0.8 s |
| private memory, once mapped and serving | 4.9 and 5.4 MiB |

miniupnpd refuses every range that is set aside for tests as an outer address, so the testbed's routers live in 11.0.0.0/16.

## The LAN

`internal/host/mdns` is two messages on `x/net/dns/dnsmessage`. `hashicorp/mdns` would have brought a whole DNS library, and was
not tried here. A peer found on the LAN is asked only once the bootstrap peers have had a try, since anyone on a café's network
would answer first. On a public network it only names others: it is no seed, casts no vote, and enters no table.

## The upload cap

One token bucket, at the one place where datagrams leave. It earns 7% less than the cap, so that with its burst of 2 s no half
minute exceeds the cap. What may be sent depends on how far ahead of it the peer is:

| Up to | |
|---|---|
| 0.25 to 0.75 s | strangers' requests are answered; the more a source and its subnet have had, the lower its limit |
| 1 s | walks begin, lookups first; upkeep runs |
| 1.75 s | requests of walks that have begun; beyond it, 256 may wait |
| 2 s | replies that were promised, and Busy, which may take a tenth of the cap |

Walks are held back rather than their requests, because a walk takes a delayed request for a silent peer and sends more. For
the same reason a request that finds the queue full counts as refused, never as unanswered.

In virtual time at the lowest cap, 20 kB/s, against one source that asked for five times as much: all 60 requests of a modest
source were answered, and the flood got 82% of the cap. A lookup made behind 30 publishes took 0.9 s, and they took 26 s.

Simulated: `scenarios/homes.toml` cut to 3,000 nodes, 100 lookups a second and 10 minutes of warm-up, with every honest peer
given the cap. One seed, and only 146 newcomers.

| Cap | Lookups that succeed | p99 | Newcomers that succeed | Their p50 |
|---|---|---|---|---|
| none | 100% | 2,171 ms | 100% | 1.7 s |
| 100 kB/s, the default | 100% | 2,189 ms | 100% | 1.7 s |
| 20 kB/s, the lowest | 99.978% | 2,622 ms | 97.3% | 4.4 s |

A walk is booked at 16 KiB, so the default allows about 6 calls a second. A long list of publishes feels that.

## IPv4 and IPv6

Two addresses in every contact would grow each table and message for the sake of some peers. Two networks, as in BEP 32, would
double a dual-stack peer's upkeep and leave single-stack peers apart. Neither was built. Instead there is one network:

- A request says whether its sender can use both versions. If not, it gets leads only in the version that it came in.
- `Found` names the sender's other address. A peer that can use it pings it there, and keeps it in a map beside the table,
  which is nil on a single-stack peer. It is handed out only once it has answered as a server.
- Whether strangers get through is found out for each version apart, since a home is often open in just one.

In virtual time, with 100 peers of which 30 have both versions and 5 only the rarer one, those 5 and the single-stack majority
find each other's records, either way round, and no lead is wasted. Lower shares were not tried. The simulation above took 114
CPU-seconds before the change and 107 after, on a busy machine, and table upkeep went from 842 to 845 B/s.

## Wrong guesses

- The other address was first sent only if a reply had room to spare. Requests are padded to the byte, so it seldom had. Every
  `Find` now pays 6 bytes for it.
- For the same reason, a peer that announced itself by asking neighbours for leads was not pinged back: the reply used up the
  allowance. It now pings them too.
