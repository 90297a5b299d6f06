# One rule of evidence in place of guessing at VPNs

All figures are from real processes in network namespaces on three cores, unless they say otherwise.

## The problem

At 29c9538 the node published for a program unless it could see a reason not to. The reasons were spread over three packages:
`door.CheckWayOut`, `ipfs.checkWayOut` with `checkBehind`, and `Via`, `Named`, `astray` and `follow` in the lease table. Twenty bugs
had come from them, and five tests were expected to fail. A qBittorrent behind a SOCKS proxy had the home's address published,
and so had a client in a VPN by firewall mark. When a VPN dropped, Kubo's records lost their addresses and stayed live, although
their owner led to the home in one more lookup.

## The options

| Option | What came of it |
|---|---|
| Add a guess for each open case | Not built. The default stays "publish", so each unknown set-up is a leak |
| Only `--interface` | Built as an addition. It leaves the default unsafe |
| Bind the node by itself while it has leases in a VPN | Not built. It is the only design that never shows the home. But a user who turns a VPN off would have a dead node until Kubo's leases ran out, a day later |
| Have a peer report where the client comes from | Not built. A client tells its tracker nothing of the kind, so the node would have to make it dial a helper, whom it would show its address. Kubo does report it, and that is used |
| Dial the client at the node's public address | Not built. It shows where the client can be reached, and not where it leaves. A client in a VPN with a forwarded port at home would pass |
| Refuse the lease | Not built. After a confirmation or a VPN's return, Kubo would stay unpublished for 22 hours |
| **Keep the lease, and permit or suspend its source** | Chosen (6eea9cf). [The design](../docs/design/egress.md) describes it |

## What each part gained by itself

`TestNoLeaks` has a reader look up each hidden key three times a second, and follow the owner, while the VPN drops and returns.

| Step | Result |
|---|---|
| The rule, on the old lease table | No record had the home's address in 23 stories. In 6 of the 9 with a drop, the reader still saw a live record and an owner at home. It looked the owner up only before the record then, so some of those may have been false alarms |
| All parts (2fde3bd and later) | No leak in any story |
| The same with 500 torrents, beside ten other tests on the same cores | None among 10 sampled keys. The node's new address was held back for 90 s, while the withdrawals went out under the default upload cap. The test that is kept has 100 |

Then each part was taken out by itself, and its stories were run once.

| Without | Result |
|---|---|
| Holding back a new address until the withdrawals are out | 5 of the 10 stories with a drop leak, by the owner |
| A lease's wait for the address record | None of those 10 leaks, since the gap is one publish and the reader looks only three times a second. The simulated `TestALeaseWhoseVPNIsBackWaitsUntilTheNodeIsSeenThere` fails |
| The recheck of the address after a change of route | "The VPN comes up under the node" has the home's address published, and the VPN's only after 9.5 s. With it, that takes 0.9 s. The story at first passed without it, because a node that has just joined polls so often, and it now lets the node settle |
| The node's own mark | "The node is left out by mark" leaks. Every route that can be looked up says that both are in the VPN |
| A real client's need for a socket in the calling process | "A namespace and a forwarder" leaks |

## Wrong guesses

- **A source for each program.** Two runs of aria2 with the same name and port, one bound to the VPN and one not, would have shared
  a permit, and the second would have published the first's torrents. A source is now what one call has shown.
- **libtorrent's listeners are its bindings.** Bound to nothing, it listens on each interface by itself. A torrent that was added while the
  VPN was down counted as bound to the home's link, and was not found three minutes after the VPN was back. Listening on loopback and on every working interface now counts as
  bound to nothing.
- **Recheck at every change.** The extra polls moved a node that had lost its VPN to the home's address in about half a second, ahead of its withdrawals.
  It now rechecks only for a program that is waiting to be published.
- **A default route into a tunnel shows a VPN.** A node whose community is on its own link is still seen there. It was taken to have left a
  VPN, and "Kubo keeps its LAN" failed. Only the interface of the public address counts.
- **Marks can be read.** The kernel gives a socket's mark only to root, and a firewall marks packets, not sockets. The rules can be read by anyone, so the node goes by those.

## Why a program stays tied to tunnels

By the evidence alone, a program that is bound to nothing should be published at home when its VPN drops, since it then does leave from there. That is the moment
that its user fears. Asking after every change of both interface and address would stop each laptop that goes from a cable to a café's Wi-Fi. So the node
asks only when it has left a tunnel. This is the one guess that is left, and a wrong yes only costs a confirmation. Only interfaces named like tunnels were tried, since the
test machine's tunnels are virtual Ethernet pairs.

## `--interface`

`SO_BINDTOIFINDEX` ties a socket to one life of an interface, and only root may change it. `IP_UNICAST_IF` can be changed, but does not filter what
comes in. So the node opens another socket at the same port when the interface has a new index. In the test, the home's router counts 0 datagrams from a node that
starts before its VPN, and lives through a drop.

## The container's door

A runtime without root passes a published port on from inside the container, so a stranger comes from loopback or from the container's own address. A second port that
always asks for the token would have broken nothing, but would have protected only those who changed their command. So the image sets a variable, and an API beyond loopback then lets in only
the node's own program without the token. A container on the host's network is known by its hardware interfaces, and is as before. This was tested in a network namespace with
the image's variable and the guide's flags, and not under a real runtime.

## A heartbeat that came too soon

`TestNoLeaks` failed once in two runs of the whole suite: just as the VPN had dropped, a reader got Kubo's record with the home's address in it. The record itself cannot have named the home, since that Kubo is bound to the tunnel.
The likely cause is that the reader read the record just before its withdrawal, and the owner's heartbeat just after, and filled the one in from the other. The node told its new IP as soon as the withdrawal was saved.
It now waits 17 seconds more, which is longer than a lookup and its question about presence. A simulated test holds it to that.

**That wait had a gap,** and the same leak showed once more, with qBittorrent. The 17 seconds ran from when the node had last seen a lease exposed, and it looked only at each tick and at a move.
A withdrawal that began and ended between two ticks, before the new address was known, was never seen. In the failing run the node was found at home 2 s after the drop. It now looks at each change of a permit too.
A simulated test failed before that and passes after. Two other guesses, that a publish under way or one that had failed ended the wait, did not show in a test.

A cache can serve the withdrawn record for longer, and whoever has noted a record's owner can look that peer up at any later time. Only `--interface` prevents those.

## Four holes that were read from the code

Each now has a test.

| Hole | What was done | What else was weighed |
|---|---|---|
| A node that strangers can reach announced its home's address as soon as its VPN had dropped. In a simulated network of 13, all listed it there beside its live lease | The announcement waits as the address record and the heartbeat do | Going on with the old announcement would have renewed an address at which nobody answers |
| Leases from before protocol 3 had no source, so they followed the node out of a VPN for up to a day | They are judged as a program's that is bound to nothing. A Kubo's next call speaks for its own | Withholding them all would unpublish every Kubo for up to 22 hours. Tying them to the IP in the old record would do that to each home whose address changes daily |
| A stranger's tracker URL that ends in `#` cuts off the client's `key`. With an idle port in it, the call passed for a script's, even through a proxy | The user agent counts too, which a URL cannot change | A list of the agents of scripts would have refused programs that work today |
| A record without IPs, such as an IPNS name's, does not show where it was permitted. A restored node that learned of a later one withdrew it | It goes by the source of the lease that it replaced | Leaving it undecided would have kept it live after a VPN had dropped |

## A program's own mark

A program that a firewall mark kept out of the node's VPN was published at the VPN's address, and would have dialled its callers from the home's.

| Option | What came of it |
|---|---|
| Read the mark from the program's reply to a uTP datagram, as the node reads its own | Not built. It would serve only two clients |
| **Dial the program on loopback from a socket whose filter passes only packets with the mark** | Built. It needs only a TCP listener, and costs nothing on a machine without rules by mark |

**It was a wrong guess that anyone may filter a socket.** Linux 7.3 refuses that for TCP to a user without privileges, and the story failed with such a node. It passes with a node that is root.
So the Debian service has the fault still on such a kernel, and [limits.md](../docs/limits/programs.md#vpns-and-forwarders) says so. The first version also probed only one listener, which was in IPv6 where the firewall marked IPv4.

No sound cure was found for a node that is not root. None of these was built.

| Option | Why not |
|---|---|
| Withhold whenever a routing rule goes by mark and the program's cannot be read | wg-quick has such a rule for its own packets. So everyone with a plain WireGuard VPN would have to confirm each program, and again at each new address |
| Withhold only a program of another user than the node's | The Debian service is always another user. A firewall can also pick by group, cgroup or port |
| Ask the kernel for the socket's mark | It tells only root, and a firewall marks packets and not sockets |
| Compare the sockets' `net_cls` classes | That would catch only firewalls that pick by that cgroup. The machine for the tests does not have it mounted, so it could not be tried |
| Have the program dial a member, who says where it came from | That member would learn just what must stay hidden |

The routes, the rules and the sockets, which are all that such a node may read, are the same with and without the firewall's rule.
