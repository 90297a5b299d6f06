# More kinds of router, and mDNS by its specs

[routers.md](routers.md) chose to search only the gateway, by unicast, and left out PCP. It had been tried against miniupnpd alone.
Mock routers, written after public bug reports about other programs, then showed four kinds on which the node mapped nothing and so stayed a client.
Three more cases showed that its mDNS was good only for other Lanternway nodes.

## Routers

| The router | Why nothing was mapped | Now |
|---|---|---|
| answers only a multicast search | The search went to the gateway alone | It also goes to the group, on the gateway's interface. Only answers that come from the gateway or name it count, and only the gateway is ever dialled |
| shows several devices | The first answer won | Answers are heard for 1.5 s, since a device may wait a second. Connections with a public address go first, then those behind another NAT, then those that say they are down |
| refuses a lease with error 402 | Only 725 led to a mapping without a lease | Any failure does, unless it is about the port. The node goes on without leases only if that worked |
| speaks only PCP | It was not spoken | `pcp.go` |

A list of error codes would have passed the mock. It lost because routers fail on leases in more ways than one: Tailscale's pull request 15231 adds 402, and
qBittorrent's issue 12610 suspects leases behind a bare HTTP 500. The price is that a router which fails once by chance, and then takes the second request, gets a mapping without a lease.
That is removed at a stop, and used again after a kill.

Three faults of the same kinds were mended with them. A lease of under a minute was renewed too late. Errors 606 and 729 did not lead to another port. And a router that calls a renewal
a conflict got a second mapping.

**No library for PCP.** The one in Go that we know of is `tailscale.com/net/portmapper`, which needs Tailscale's event bus and network monitor. A mapping is one request of 60 bytes, laid out
here as three structs for `encoding/binary`.

**NAT-PMP still goes first,** although RFC 6887 would have PCP first. A PCP mapping belongs to its nonce, which a killed node has lost. miniupnpd checks the nonce only on a deletion (`pcpserver.c`), but
the RFC lets a router refuse the renewal too. Keeping the nonce on disk would cure that, at the price of one more stored thing. Instead a PCP lease is two minutes and not an hour, which costs nothing since
the mapping is checked every 30 s anyway.

**What it costs.** A UPnP router is mapped 1.5 s later than before. One that also drops NAT-PMP and PCP without an ICMP error costs 3 s more. The node does not wait for either.

Real processes in network namespaces, behind miniupnpd 2.3.1 with a firewall rule that leaves it only one way to be asked (`go test ./interop -run Homes -v`, one run on two shared cores):

| | The mapping is back after the router restarts | It is removed after a stop |
|---|---|---|
| NAT-PMP | 29 to 31 s | 0.4 s |
| PCP | 29 to 31 s | 0.4 s |
| UPnP, and UPnP by multicast only | 29 to 31 s | 0.4 s |

Several devices and refused leases have been tried only on mocks. No router in a box has been tried, and IPv6 pinholes are still not made.

## mDNS

The node sent one fixed announcement in answer to one question. Three libraries were read as replacements, and none was run.

| Library | Why it lost |
|---|---|
| `hashicorp/mdns` v1.0.7 | It sends no goodbye and sets no cache-flush bit, which were two of the three failing cases |
| `libp2p/zeroconf/v2` v2.2.0 | Its last release was in 2022, and it has no case for a plain resolver's query |
| `brutella/dnssd` v1.2.14 | It is the most complete. But it answers any source on any interface at any rate, sleeps for each browse while it holds its lock, asks only once when it browses, and logs to standard output |

So the bytes stay with `x/net/dns/dnsmessage`, and the rules are ours, in a responder without a socket or a clock that is tested by the sections of RFC 6762. The package grew from 222 lines to about 600.
It has two announcements, a goodbye, the cache-flush bit, answers for each of its names, additional records, denials, known answers, and replies to plain resolvers.

Three things differ from what the RFC recommends, on purpose:
- It answers by multicast even if asked for unicast, since only one of several programs on a machine gets a unicast to port 5353.
- It ignores sources outside the interface's subnets, and takes a peer to be where its datagram came from, whatever its address record says.
- All records live for 120 s, so that a killed node leaves the browsers soon. It speaks only IPv4.

Against other programs, in two namespaces, one run of each build:

| | 29c9538 | Now |
|---|---|---|
| `avahi-browse --all` (Avahi 0.8) lists and resolves the node | no | yes |
| `avahi-browse` sees the node go when it stops | not within 4 s | yes |
| python-zeroconf 0.47 resolves the instance, from port 5353 and from another | no | yes |
| `avahi-resolve` finds the host | yes, probably by overhearing an announcement | yes |

A surprise: `dnsmessage` refuses a name with a dot inside a label, which DNS-SD allows and which people give their televisions. One such question, in a query that also had ours, hid ours. The parser now
skips what it cannot read.
