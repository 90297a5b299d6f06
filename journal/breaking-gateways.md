# Breaking the rule for VPNs, the proof of announces and the tracker's failures

Somebody who had not written these tried them on real processes in network namespaces, with aria2, Transmission, qBittorrent and rtorrent as Debian has them.
The scripts are in `journal/bugs/scripts/gateways-2` at 4460e890, and [three of them](../lab/scripts/clients) are kept. Each ran once or twice, on a busy machine.

## VPNs

| Leak | How it showed | Cure |
|---|---|---|
| `any` in a VPN followed the node home once a route left out the members' range. All seven probes still went into the tunnel | `any-and-bypass`, in 1 of 2 runs. Why the other held was not traced | A tunnel is whole only if routes and rules leave out at most one public address, which is its server's. A route with next hops on both sides counts too |
| `confirm any` was taken for the home when the VPN had dropped and the status still showed its address. A node can take over a minute to notice | `stories stale`, and 1 of the 4 tries of `any` in `stories racing`. Neither leaks since | Outside a tunnel, on a machine that has had a carrier, `any` needs an address that peers have verified and that has not changed during the call |
| `any` at home outlasted a stay in a tunnel that had led out all along, if the machine had both public addresses itself | Read from the code, and shown on the fake machine | That stay counts as a new carrier, as it did behind a NAT |

The first cure costs `any` its following where a VPN or DHCP adds several host routes. More probes were not tried, since any range can lie between them.
A user who types `any` after the node has shown the home's address is still taken at that word.

**What held.**
- Docker's bridge and several next hops on one line need no step. A tunnel that is up for a second marks the machine through a `SIGKILL`.
- A word at home outlasts a mesh. It ends with a rule that came while the node was off, and with 0.3 s of a tunnel among several next hops, behind a next-hop object, by user or in IPv6 alone.
- Drops of 0.05 to 8 s under `any`, and a drop 0 to 0.5 s after `confirm` with the VPN's address, showed no home.
- A node without privileges keeps an open aria2 apart from one that is bound to the VPN, also when that restarts unbound after a drop.
- `--interface` is silent in a drop, and a start without it publishes nothing.
- After upgrades from 48d5d43a and 664b5929 with the VPN down, nothing is at home, and the record returns with the VPN.

Members with IPv6 addresses, a real WireGuard, PPP and IPsec were not tried.

## Forged announces

A stranger on another machine did not reach the tracker by redirecting qBittorrent, which sent nothing, or Transmission, which was refused. But Transmission sends a URL that ends in `#` as it is.

| Through | The stranger could | Now |
|---|---|---|
| Transmission, after the node had restarted | Publish a removed torrent that `attach` had named | Refused. The node first asks about the client's other torrents, to learn that it shakes hands. And the 2 s that a named torrent waited had covered the refusals, which take Transmission longer, so they are now only for its turn |
| Transmission, naming another port | Get any hash listed as `relayed`, with the advice to confirm it. That published it | Refused. A process that has shaken hands is no proxy, so it is asked at its own port. Behind a real forwarder, whoever listens at the named port is asked |
| The same, with 300 ports | Fill the table of sources, so that no new program was published | Calls that seem to be passed on get half of it |
| `curl -L` | Publish any hash | **Open.** The request is just that of a script, and to demand a token would end those |

[The list of bugs](../docs/bugs.md) has what is left. A browser was not tried: its headers are refused before any of this.

**Real clients.** Of 21 torrents under unusual settings, the handshake kept out those of a qBittorrent that takes only uTP. The node now also asks by uTP, with the few packets that one handshake takes, since a library would bring a
socket manager and congestion control for that. Encryption required or forbidden, magnet links, hybrids, anonymous mode, a bound Transmission and a script all passed.

## Unsettled lookups

The router held. Cut off, it gave a real Kubo the provider that it had, marked, and 504 with `Retry-After` for another key and for a name (`unsettled-kubo`).

`unsettled-clients` cuts the node off, and records each announce. These are the waits after an answer. The failures of Transmission and of qBittorrent's seeds are from a build that failed every announce for 22 minutes, so the longer waits are known only from the sources.

| Client | After a warning | After failures in a row | Sends a stop after a failed start |
|---|---|---|---|
| qBittorrent | 5 minutes | 30, 54, 116, 204, 316 and 454 s | **No** |
| aria2 | As asked | 120 s each time | **No** |
| rtorrent | Over 7 minutes | 4, 9, 19 and 39 s | **No** |
| Transmission | As asked | 20 s, 5 to 6 minutes, and 15 minutes. Each torrent began that series twice | One of two did |

So the failure had brought a wrong answer: **a download that was stopped stayed published for up to 40 minutes,** with all three clients that got one. And by its source, libtorrent would in the end stay away for longer than its record lives.

| Option | Outcome |
|---|---|
| Hold no lease for a failed announce | It loses the record of every running download. Not built |
| A longer lease after a failure | A stopped torrent then stays for hours. Not built |
| Fail only a few times in a row | The client also counts failures to connect, which the node never sees. Not built |
| **Follow the torrent by handshakes until another answer has been given** | Chosen. All 16 records were right after the line had healed, against 13 |

Seeds of aria2, rtorrent and scripts now get the failure too. The following is kept in memory, so Transmission and libtorrent's seeds keep the warning: a restart would lose their records.
Transmission also shakes hands for a stopped torrent, and in that build one of its stopped downloads stayed published.
A download of libtorrent's can still lose its record so, until its next announce.

## Under overload

All 46 stories of `TestNoLeaks` were run at once on two cores, on a machine with a load of 200. None showed a leak, but 19 failed: 16 because Kubo did not build, and three on time. Those 19 passed in two smaller runs.
One of the three, "drops: 100 torrents", had a torrent that was not found within two minutes. The likely cause is a handshake that timed out, after which libtorrent stays away for five minutes. That was not traced.
