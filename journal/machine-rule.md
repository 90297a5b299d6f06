# Judging VPNs by the machine, and proving announces

This supersedes the memory of sightings in [evidence.md](evidence.md). [The design page](../docs/design/egress.md) has the rule as it stands.

## The problem

The node tried to remember which program had been in which VPN. That took sightings, rules for programs of one name, probes of firewall marks
and rules for PPP. It had 34 bug pages, and five leaks were still open: `any` in a PPP VPN, a route with several next hops, a VPN that leaves out
the one address that was looked up, IPsec's port mapping, and its link. Each cure had needed one more guess. Every announce also read all
interfaces several times.

## The rule

A tunnel marks the whole machine, and its programs then need `--interface` or a confirmation. A wrong guess now costs a step, and no longer a leak.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose is a confirmation? | One program's | The machine's. Confirming an open client would also free a Kubo that later falls out of its VPN |
| What marks the machine? | Any tunnel with an address, or any rule | Only one with a public route. A socket that is bound to a point-to-point device needs no route |
| What ends a confirmation outside? | A new tunnel or rule with a public route | Any new tunnel. Tailscale would end it at each start |
| What stands for the internet? | All routes for the mark, and most of seven addresses for the node's own way | A better single address, which only moves the hole |
| When is the machine read? | When the kernel reports a change. Each call first drains those reports, so it never sees an old table | Once a second while there are leases, as before. That misses a VPN which is up only before the first call |
| `any` on PPP | Only the present address | For the life of the link. An index is used again after a reboot |
| A withheld program's records | Withdrawn | Left to run out until the node moves, as before. That keeps a program at home after its confirmation has ended |
| An upgrade | A confirmation for each published source | One for the program. It would publish keys that the old rule had withheld as a namesake's |

## What went wrong on the way

- **A PPP line counted as inside a tunnel,** so a confirmation of the home on it never ended. The seeded households showed the home after a second
  VPN in about a dozen of 300 seeds. A confirmation on PPP now has the limits of both sides.
- **The address was still taken as verified** in the first judgement after a change, so a node with `--interface` withdrew its records when the interface went.
- **A confirmation for a name also answered a forged call** of that name, which is listed as `relayed`. It now goes to the least suspect sources only.
- **Three of the stories failed on two busy cores,** all with a qBittorrent that is bound to nothing. They passed alone. By the code, the search for the caller's
  process can outlast the announce's deadline, and the closed socket then looks like a proxy's. The process is now remembered, and the next runs passed. The cause was not seen directly.

## What it gains

Real processes on two shared cores, three alternating runs of 300 repeated announces each, by `journal/bugs/scripts/confirm-first/announce-cost.py` at 4460e890.
The later build also has the other changes of these days.

| Machine | Median before, ms | Median after, ms | Node's processor before, ms | After |
|---|---|---|---|---|
| Two interfaces | 3.4 to 6.6 | 2.0 to 4.7 | 2.7 to 4.3 | 1.4 to 3.0 |
| 30 more | 10.3 to 21.7 | 2.2 to 3.2 | 10.4 to 15.4 | 1.7 to 2.7 |
| And four rules by mark | 11.5 to 27.9 | 2.6 to 4.8 | 11.7 to 16.6 | 2.0 to 3.1 |

The first row is within the noise. The second is the gain of keeping the table. The third shows little for the probes of marks, since their results were kept for ten seconds.

**The code did not halve.** `egress` went from 2,628 lines to about 1,310, but much of that is a move. Reading a caller's sockets is now `origin` (570 lines), the file's writer
is in `files` (90), and reading routes is `host/routes` (590, in place of 77 in `host/udp`). Together that is about 2,540 lines against 2,705. Sightings, namesakes, marks and PPP
took some 750 lines. Reading whole tables, hearing of changes and migrating gave most of them back. What is left to delete is the tracing of IPNS names to their peers.

## Forged announces

Nothing in a URL shows who wrote it, so a new lease now needs a handshake. Three things had stood in the way.

| Obstacle | Cure | Evidence |
|---|---|---|
| Transmission takes one handshake at a time from an address, and is slow over each | Call from random addresses in 127.0.0.0/8, 64 at once | 150 torrents in 3 s, simulated at a second each |
| A full torrent of libtorrent's hangs up as for an unknown one | It lets in a caller whose address ranks above a peer's (BEP 40), so try up to 128 addresses | A real qBittorrent with 100 peers from 2,000 callers is published |
| Some clients refuse encryption | Ask in the clear, but send a hash with a line end only to a port that is known to be the client's | A unit test |

Two ideas were dropped without a trial. A `tracker id` as a challenge fails, since the client sends it to the stranger's tracker next. Giving the client a peer to dial fails for
seeds and full torrents, which dial nobody.

The costs: a full torrent loses its lowest-ranked peer once, and a forged announce through libtorrent takes 128 refused handshakes. A client on another machine, on macOS or Windows,
or bound to one address is still asked one torrent at a time. A torrent that `attach` has named is believed where a refusal says nothing.

## A plain forwarder

No new cure was found beyond [those weighed before](bugs/vpns-and-doors/v5-strangers-at-the-doors.md). The two histories give the node the same bytes from the same kind of process, so it is now in
[the limits](../docs/limits/programs.md#vpns-and-forwarders).
