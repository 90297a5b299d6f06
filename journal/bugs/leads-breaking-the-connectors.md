# Leads about the connectors in protocol 5

A model tested the tracker's reviews, Kubo's repeats and every door on a small side of the network, with real processes and clients in network namespaces. [The index](README.md) lists the bugs that it found. A lead is not a known bug.

## What held

| Tried | Result |
|---|---|
| Four of 12 members were cut off. They asked both trackers, the router, a gateway, `get`, `find`, `rare` and `pointer get` about records from before, from beyond and from their own side | Nobody said "not found" or "saved". Each provider that the side had was shown, and `get` fetched its file. `/healthz` failed. All that they had published was found after the healing |
| 20 torrents in four clients, half of them at their limit of peers, went through a restart of the node and 100 s on a side of two | All stayed published but [one of rtorrent's](leases/x-running-torrent-stays-withdrawn.md) |
| qBittorrent was set to uTP only, to no encryption and to anonymous mode, rechecked its files, and was killed. Transmission got a blocklist and another port, verified its files, and was killed and suspended | Their seeds were published 45 s later, and after a restart of the node |
| `upload-cap.json` was restored under a running node | The next change was refused, with the right advice |

## Seen on real processes

- In one of seven runs, a qBittorrent that had been suspended for 70 s had none of its seeds published afterwards, even after a forced announce and a restart of the node. The script did not look whether the client was still alive.
- On overloaded cores, `clients/random_changes --client=rtorrent` did not end in 11 of 16 runs, on builds with and without the fix above. In the one that was examined, rtorrent hung in its own `Download::hash_stop`, under a remote call. The script sets no time limit on those.
- On a small side, no IPNS name resolves, not even at its own node, and `get OWNER/LABEL` fails although it has the pointer and the files at hand.
- There a publish says "most members are silent" and is not marked findable, while the status says that records can be found. They can. `share --once` then waits for over 90 s, and sets no pointer.
- After the healing, the status still calls a name refused that has been saved since.
- If only `programs.json` is restored under a running node, that can no longer write it, and neither the status nor `/healthz` says so. After the next start, a client that the old file lacks is withheld until it announces.
- After a restart of the node, Kubo's next repeat replaces a name's `--ttl` by five minutes. That used to take up to four hours.
- After a change of its port, qBittorrent's seeds are not found until it announces again.
- On a small side the public tracker gives counts without a mark, and an interval of 15 minutes if it knows a seed.

## Read from the code

- `share` leaves out a client's own files by their names alone, so it serves `BT_backup/queue`, which lists the hashes of private torrents too.
- A full torrent of rtorrent's gets no lease in the first place, since it refuses every handshake.
- A libtorrent behind a forwarder on loopback sees one address for all handshakes, and the node does not see its peers. With uTP not forwarded, a full torrent may pass for stopped.
- A client that quits and is back within 30 s without some of its torrents leaves those published.
- After a failed announce, the node renews a magnet link of libtorrent's without asking whether it has turned out to be private.

## Not tried

VPNs, forged announces and private torrents on real clients, a node under another user than its clients, light clients among over 128 members, and a checked history under load.
