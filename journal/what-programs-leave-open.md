# The last faults of the gateways

The list of bugs still had a score of rows about the tracker, the router and shared folders. Each was either mended, or traced to another program's source and moved to [the limits](../docs/limits/programs.md#what-other-programs-do).
The runs were on real processes in network namespaces, with qBittorrent 4.5.2 and rtorrent 0.9.8.

## rtorrent fetched nothing from a new seeder

"rtorrent comes first" failed in 2 to 8 of 40 runs on a busy machine, whenever rtorrent was given the seeder in that one's first 3 s.

The seeder's own announce returns the waiting rtorrent, so libtorrent dials it: by uTP for 3 s, and then by TCP, for 15 s if the router drops that. When a caller comes from an address that it is dialling, `peer_list::new_connection` keeps the connection
that leads to the higher port. rtorrent draws its port from 6881 to 6999, so its call is nearly always the one that is dropped, and it does not call again before its next announce.

To check that, a build looked every half second and then held the answer back for a set time. Each cell is two runs of two, of which the first was on starved cores.

| Transfers that began | The router resets TCP | The router drops TCP |
|---|---|---|
| No wait | 1 of 4 | 1 of 4 |
| No wait, and the seeder is not told of rtorrent | 4 of 4 | 4 of 4 |
| 10 s, which was the first guess | 4 of 4 | **0 of 4** |
| 22 s | 4 of 4 | 4 of 4 |

So one more gap of 10 s would have mended the test, whose router resets, and no home with a usual router. The node now waits 22 s, and only for a seeder that has come while rtorrent was published. The test has a second story with a router that drops.
Not telling the seeder would be quicker, but its node cannot know that the downloader has no uTP and no open port.

## Forged announces

A name from `attach` stood in for a handshake in four cases. Three of them are gone, or nearly.

| Case | Now | Cost |
|---|---|---|
| The client has just timed out | It is not believed if it has ever shaken hands. For libtorrent the node tries again every 30 s, since that stays away for five minutes | |
| The announce has waited 2 s for its turn | It waits on | A Transmission that is bound or on another machine gets about one new torrent a second published, as unnamed ones always did |
| The client is libtorrent, whose torrent may be full | On loopback, 128 tries from other addresses settle that. Elsewhere the node asks by uTP, where libtorrent's last packet has a reason, and 257 means an unknown hash | None |
| The client has never shaken hands | It is still believed, unless it is a libtorrent that gives that reason | |

"a forgery of a removed torrent" in `TestBitTorrentAtHome` shows the reason with a real qBittorrent.

**A forwarder with no port to ask is still believed once it is confirmed.** To take only named torrents from it was tried, and seven stories of `TestNoLeaks` failed. The status knows a program by its leases, so the forwarder could no longer be
shown or confirmed, and aria2 could no longer announce for a script.

**Scripts are still believed.** To demand a handshake of every caller would end those forgeries. But a script that announces has no port, so it would end that use of `/announce` too, which every release has had.
**A secret in the URL that `attach` adds** would end the named cases. It was not built: every attached torrent would have to be changed, and magnet links pass the URL on.

## What the sources say

| Row | Source | Outcome |
|---|---|---|
| Kubo gets 200 before its round is saved | In boxo 0.43, `provideSignedBitswapRecord` takes every other status for an error, 202 too. `DoBatch` then cancels the remaining calls, and `Reprovide` logs the error, drops those keys and goes on | An error would lose the keys that the node has not been told yet, and Kubo's user would not see it either. The answer now has `"Pending": true` |
| Transmission and libtorrent's seeds get a warning and no peers | `getRetryInterval` in Transmission's announcer goes up to 120 minutes, and libtorrent's `tracker_retry_delay_max` is 60 | A limit. The answer says that the lookup has failed, and has no counts |
| Seeds beyond a ration got an empty list without a word | | They get [a lookup where there is room, and otherwise a warning](bittorrent.md#hundreds-of-seeds) |
| A download of libtorrent's lost its record if the node restarted between failed announces | | The lease now says on disk that its last announce has failed, and the node follows it again after a start |

## The rest

| Fault | Cure |
|---|---|
| `attach` took another copy's announce as proof | The node says at which port each announcing client listens. Copies at the same port of two machines still look alike |
| Two public trackers that began a swarm together missed each other for ten minutes | A first lookup that finds nobody is repeated after 20 s, within the same budget |
| A sleep prolonged visitors and samples | Rounds are counted by the wall clock, and the ledger does not move a sample's end |
| `share` kept the old `--interface` | The node names it in each answer, and the command begins anew when it differs |
| Files that were deleted while the node lost its store stayed findable | A running `share` remembers them, and the node withdraws a file that it has never heard of. At first it did nothing for a row without a version, which only the run on real nodes showed |

**Left as it is:** a new catalogue waits behind its folder's files. To put it first would have followers ask for files that nobody can find yet.
