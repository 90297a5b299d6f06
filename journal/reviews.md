# Asking a client what it runs

The tracker went by single events, and clients drop some: a stop while an announce is open, a start while a stop is, anything while the node is off. Each habit had got its own cure,
and one cure [cost the node its place in a tier](bugs/leases/x-pause-loses-a-shared-tier.md). There are now two mechanisms.

**The table of leases orders a program's words.** `Hold` refuses a call that is earlier than the last one heeded, also if that was a stop. `Renew` and `End` take a lease that was read, and do nothing if the program has spoken since.
The tracker's cache of stops, and its undoing of a late announce, are gone.

**A review asks the client** whether it runs a torrent. It comes 10 s after an answer during which a stop may have been dropped, every 30 s while a client takes itself for unannounced,
30 s after the node's start, and when a client no longer listens. No answer waits for it. Only a positive sign ends a lease, and an unclear one is asked for again, four times in all.

## What each client can say

This was read in libtorrent 2.0.8, Transmission 3.00 and rtorrent's libtorrent 0.13.8. aria2 1.36 was only observed. A refusal counts only if the lease began with a handshake by TCP, since a blocklist refuses too.

| Client | It shows that a torrent is stopped by | Source |
|---|---|---|
| Any that listened on loopback | Refusing the connection. One that is bound to a VPN also does while that is down, which `TestNoLeaks` showed | |
| libtorrent with uTP | Its reason for closing, 2 or 257. A full torrent gives 15 | `peer_connection::attach_to_torrent` |
| libtorrent that runs no torrent | Hanging up at once while it has no TCP peer. It also hangs up when it is ten over its limit, but then it has peers | `session_impl::incoming_connection` |
| libtorrent without uTP | Refusing the hash from 128 addresses, while it takes 11 connections at once. At its limit it takes only ten | `connections_slack`, and `torrent::attach_peer` |
| Transmission, aria2 | Ending an encrypted handshake after the keys, which means an unknown hash | |
| rtorrent | Refusing while it has no peer at all | `Handshake::validate_download` |

The node sees a program's connections only on Linux and on its own machine. If it runs as another user, all connections of the client's user count as peers.
One mistake remains possible: a libtorrent that is over its limit with uTP peers alone looks like one that runs nothing.

## Where a client gives no means

| Case | Why | It is right after |
|---|---|---|
| A torrent is started while the node is off | A handshake needs the hash, and no client lists its torrents to a peer. The node keeps no password of a remote control | The client's retry. libtorrent waits 17, 55 and 117 s (`announce_infohash::failed`), Transmission 20 s and then 5 to 6 minutes (`getRetryInterval`), and rtorrent 5, 10 and 20 s |
| Transmission pauses one while the node is off | It shakes hands for a paused torrent and then hangs up, just as for a full one (`myHandshakeDoneCB`) | The same retry |
| rtorrent stops one while the node is off, and has peers for others | It drops a caller in the same way for an unknown, an inactive and a full torrent, and does not repeat a stop | 40 minutes |
| libtorrent resumes one during its stop, in a shared tier | The node must fail that stop or publish a torrent that may have lost this tracker, and a failure moves the tracker to the end of its tier (`tracker_request_error`). So does any announce while the node is off | The other tracker's next failure |
| Kubo unpins a file | It has no call that takes a record back | 24 hours, or `lanternway withdraw` |

## Random changes

`clients/random_changes` gives each torrent its own series of adding, pausing, resuming and removing for 70 s, while the node is paused, killed and restarted for 1 to 8 s each. It found [five bugs](bugs/leases/random-changes.md).
A model of libtorrent's announcer does the same in virtual time, as `TestAMinuteAfterRandomPausesAndResumesJustWhatRunsIsPublished`. It has no restart, and passed on 120 seeds.

These are real processes on two shared cores, with seed 3. The second column counts torrents that were wrong after a minute, though their last change came while the node was on.

| Program | Wrong after a minute | Changed in an outage, and wrong after a minute | Of those, wrong six minutes later |
|---|---|---|---|
| qBittorrent, 1,000 torrents, two runs | 1 and 0 | 1 and 0 | 0 |
| Transmission, 1,000 | 0 | 2 | 1 |
| rtorrent, 1,000 | 0 | 0 | 0 |
| aria2, 200 | 0 | 14 | 0 |
| Kubo, 80 files and 10 names | 0 | 0 | 0 |

aria2 takes so few connections that its review after a restart covers about one torrent in two seconds, so it was not tried with 1,000.

## Cost

Each start takes a second handshake, but aria2's, and so does each announce of libtorrent's that made a lookup. A stop of libtorrent's waits up to 2 s for one. Each client on loopback gets one connection every 30 s.
After a start of the node every client is asked about all its torrents, where only libtorrent was. That goes 16 at a time, or one at a time for aria2, rtorrent and a client that is not on loopback.

## Not chosen

- **Publishing only after a handshake that follows the answer** would need no sign of a stop. But the announce would be acknowledged before it is on disk, and could not be introduced.
- **Taking any refusal for a stop, and restoring the lease later.** A client that is at its limit refuses for hours, and its busiest torrent would stay withdrawn.
