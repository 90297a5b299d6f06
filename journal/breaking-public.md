# Using the public gateway and tracker as strangers would

This is a check of [gateways](gateways.md) and of [the public tracker](public-tracker.md) by somebody who had not written them. All figures are from one run each, on three busy cores.
The network had 12 real members with public addresses in a namespace, of which four were gateways and three were trackers. The reader was in a second namespace that dropped UDP and counted what left it.

## What broke

| Tried | Before | Cure | After |
|---|---|---|---|
| A withdrawal while the honest gateway was cut off with 3 other members, beside a gateway that replays | From about 15 s into the partition, the withdrawn record was settled in up to 12 of 12 lookups, each after 10 s. The gateway's page was short as `network_split`, and the client read that only as "there may be more" | Such a page is unconfirmed. A later page that the gateways have given up is not asked for again | None of 96 was settled |
| The gateways of another network | A settled "not found", which has no signature to give it away | Both clients compare the network's ID in the response | Unconfirmed, and the error says why |
| A hybrid torrent in JavaScript | "Not found" if its providers were only under the hash of version 2. This was read from the code | It reads both in turn | A test holds both clients to it |
| `get --via` with a SOCKS proxy | 56 packets went straight to the provider | Downloads take the lookup's proxy | No packet |
| A proxy whose password has a `%`, or only `HTTPS_PROXY` beside a gateway on `http` | The lookup went around the proxy without a word, as Go's library does | The first fails, and the second is used | No packet in the first case, and a test for the second |
| A member beside a record that lasts 30 s | The tracker gave out no member at all from then until the next sync, ten minutes later | Each member has its own time, and is looked up again 10 s before that ends | The lasting member was in every answer |
| A swarm that grows to 80 at once, and a published visitor who then stops | The sample had one visitor, who was still there when I gave up after 70 s | A large swarm is synced early if the change concerns its sample | Four visitors, and gone after 10 s |
| A stop after the tracker's restart | The sample stayed. This was read from the code | In the first 15 minutes a stop begins an empty swarm | Gone within 2 s |
| 500 torrents where `max_lifetime` is a minute | The node renewed samples outside any budget. At 267 records, 33 were unsaved and 83 queued | A sample lasts no longer than a record | 81 records at a time, at most 3 queued, and under a third of the upload |
| 1,200 keys through three gateways at their default rate | 9 timed out, each refused by chance until its time was up | A list's key is searched for again if gateways were only busy | None, in the same 51 s |
| Slow requests from 200 addresses, with 20,000 descriptors | A bystander was reset. By arithmetic, the subnets of one IPv6 home could do the same | A /48 has a fifth at most, and a newcomer takes a connection from a host that has several | It was served, with the node at 99 MiB |
| `list` and `rare` on a tracker's node | Visitors' torrents passed for the operator's, and `rare` always exited with 3 | They are marked, and left out | |

**A proxy dials unchecked,** which is why `get` had used none. To resolve a provider's name first would tell its name server who is asking. To hand over any name would let a stranger reach the proxy's own network.
So the proxy gets public IP addresses, onion services, and names only with `https`, where a server inside would need the stranger's certificate. Providers with a name and plain `http` are lost to such a reader.

**Wrong guesses.** I expected the end of a tracker's own sample to drop its members in every other five minutes, and 19 minutes of announces did not show that.
I also first took the settled answer in the partition for a fault of the question about named owners. That question was never asked, since both gateways had listed the owner. Asked directly, it was rightly unsettled.

## What held

- The question about named owners, for withdrawn and for expired records: in calm, at a gateway that blocks the owner, right after a pause of 11 s, while it was cut off alone, and right after each partition had healed.
- A node's own batch of 30 offers, and of 30 withdrawals, showed to its gateway's next visitor.
- Two nodes without UDP that had each other's LAN address both fell back, after 1.5 s.
- Chromium found a key from a page of another origin, with the package from its tarball. 15 odd paths and parameters at the gateway gave nothing away.
- Transmission and rtorrent fetched a file from aria2, by `http://` and by `udp://`.
- 900,000 new hashes from 2,000 addresses took the tracker's node to 178 MiB. Its operator's publishes then took at most 0.12 s, a newcomer's torrent was published, and the status had no warning.

## What is left

- A pointer or a peer's address from a gateway on the smaller side of a partition is settled, though a newer one may be beyond it. So are providers at a node's own API, where the page is only short. This was seen for providers, and read from the code for the others.
- Two seeds who begin a torrent at two trackers in the same second learn of each other only after ten minutes. A download without a seed is looked up again at each announce.
- A sleep of the tracker's machine does not count towards the life of a sample or a visitor. This was read from the code.
- Not tried: a member behind a NAT beside visitors, a real Tor, and more than 25,000 marks.
