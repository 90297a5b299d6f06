# BitTorrent as people run it

The tracker had been tested with aria2 and Transmission, one torrent at a time. A trial with qBittorrent found three failures: with 500 torrents a new
download waited 4 minutes; bound to one interface, as under a VPN, it never worked; and a downloader that came 5 s before its seeder waited 299 s.

The figures here are real: qBittorrent 4.5.2 with libtorrent 2.0.8, behind masquerading routers in namespaces, 12 members, the default upload cap, all on two
cores. `go test ./interop -run BitTorrentAtHome -v` prints them. Options that lost were judged from libtorrent's source, and not built.

## Reaching the tracker

libtorrent announces once from each interface, with the socket bound to that device. From `eth0` there is no route to 127.0.0.1, so the
announce waits 30 s. It has 50 announces in progress at most, in one queue. So 500 torrents take 300 s, and a client that has no loopback socket
never gets through. Nothing that the node does at 127.0.0.1 can help, because the packets never arrive.

| Option | What is wrong with it |
|---|---|
| A UDP tracker on loopback | It ends the queueing, but a bound client still cannot reach it |
| The interface's own address in the URL | A VPN gives another at each connection, and 500 torrents must then be edited |
| The API on all interfaces, with the tracker exempt from the token | One mistake in that check opens everything |
| `http://0.0.0.0:7500/announce`, on a listener of its own | It relies on Linux, and torrents need `attach` |

**Choice.** The last. Linux sends a connection for 0.0.0.0 to the socket's own address, so one URL fits every interface for good. The listener has only the tracker behind
it, and takes a connection only if its two ends have the same address. It shares the node's port number, so there is no new setting, and two nodes on one machine cannot clash.

The node publishes its own public address for the client. If only the client is in the VPN, that is both the wrong address and the one that its user is hiding. So the
tracker compares the client's source address with the one that the system would give the node, and refuses if they differ.

## Hundreds of seeds

Reaching the tracker is not enough. A client that starts announces every seed at once, each announce waited for a lookup, and a new download is at the back of the client's queue.
The lookups would also share the upload cap with 500 publishes.

A seed needs its lookup only in order to dial downloaders who cannot dial it, and that can wait. So seeds get 20 lookups at once and 2 a second after that. One that goes without is
published all the same, answered at once, and told to come back at a random time 5 to 15 minutes on, which spreads the next round. We considered a queue of lookups with a cache of their answers,
but a cache would add its age to the 60 seconds that are promised.

At first such a seed got an empty list and no word, which reads as "nobody has it". A warning alone broke a script that announces 900 torrents to a node with no upload cap, and rightly: that node had room for
every lookup, and the ration refused them all the same. So the ration now measures the two things that it protects. The rate follows the upload cap, and 20 open lookups at most leave room in the client's queue. A seed beyond either gets the warning.

| Not taken | Why |
|---|---|
| A failure with `retry in` | Transmission and libtorrent would stay away for longer than the record lives, and send no stop. The node would have to follow each seed by handshakes |
| A short interval | libtorrent waits 300 s anyway, and the others would bring the burst back |
| Waiting for a turn within the announce's 8 s | A client with few announces open would publish only two seeds a second, with its download behind them |

A download that starts together with 500 seeds is complete in **9 to 10 s**, bound or not, against 4 to 6 s for one alone. All 500 are saved after about 70 s.

## The downloader that came first

libtorrent waits at least 300 s after a good answer, whatever interval it is given, and qBittorrent has no setting for that. If the downloader can be reached, the seeder dials it. Behind a router it just waits.

| Option | What is wrong with it |
|---|---|
| Answer with a failure while there are no peers | Retries come after 17, 55, 117 and 205 s, so it helps for 72 s, and shows an error |
| Hold the announce open | The limit is 30 s, and each takes one of the 50 places |
| Force an announce through the Web UI | The node would have to keep the password |
| Tell it by peer exchange or local discovery | Communities turn those off |
| Connect to it as a peer, and send the holepunch extension's `connect` (BEP 55) | It takes 100 lines of the peer protocol |

**Choice.** The last: that message is made for one peer telling another whom to dial. A download that has received nothing is asked back in 30 s. If it has not come
in 35, the node looks up the torrent and introduces whom it finds. A seeder who came just after the first announce, which is the worst moment, had delivered the file in **42 to 43 s**.

The first version sent a plain handshake, and that was a hole. A stranger's tracker can redirect a client to ours with any port and hash, so 20 bytes of the stranger's would have gone to any server on the
machine, and that is room for a command in a line-based protocol. The handshake is now the encrypted one, in which the stranger chooses nothing.

## Counting

A scrape gives seeders and downloaders, and a record has only addresses. Calling everyone a seeder shows a waiting downloader that the torrent has one, itself. Calling nobody one makes every torrent look dead.
So a downloader's record has one more address, `/dns/downloading.invalid`. It needs no change to the protocol, and costs one more publish when the download ends.

## attach

- **The tracker gets a tier of its own.** qBittorrent's default is the first tier, where it would either go unused or displace the torrent's own tracker.
- **A magnet link without metadata may be private,** so it is left alone if it names another tracker.
- **Libraries.** Bencoding and the encrypted handshake are `anacrolix/torrent`'s, at the version that `bench/` measures, so as not to move that. The remote controls are a few calls each, and we wrote them: the
  Go client for Transmission that we looked at sets trackers only in version 4's way, and that for qBittorrent was to be had only as a pre-release.

## What misled us

- With 500 torrents only three announced. qBittorrent's queueing was on, and it does not announce what is queued.
- After `attach` and a restart, the old URL was back. qBittorrent had been stopped within a second of the change, before it had written it down.

## What is left

- macOS and Windows are untried, and so is any qBittorrent but 4.5.2.
- A download that stalls halfway gets the ordinary interval, and so does aria2 with a bare magnet link, which claims to lack nothing.
- A torrent that is added after `attach` needs it again, or qBittorrent's own setting for new downloads.
