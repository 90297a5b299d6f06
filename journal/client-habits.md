# Making up for the habits of BitTorrent clients

Measured with qBittorrent 4.5.2, rtorrent 0.9.8 and Debian 12's aria2, as real processes.

## A torrent that is resumed during its stop

libtorrent sends no start while its stop is unanswered, and takes the stop's answer for that of the start. It then stayed withdrawn for five minutes.
The node cannot just publish it again, since a torrent that has lost this tracker also sends a stop and goes on seeding. The client can tell the two apart, so
the question was how to make it speak.

| Answer to the stop | Next announce |
|---|---|
| Success, with an interval of 30 s | None in 68 s. libtorrent waits five minutes at least |
| Failure | None in 68 s. This was the first guess, and the test failed with it |
| Failure, with `retry in` of a minute | None in 68 s |
| The connection is closed | After 16 s |
| **Failure, with an interval of 1 s** | Found again after about 17 s |

The last was chosen, since it shows the user a reason. A paused torrent shows the failure as a tracker that does not work. To spare it that, the node at first shook hands
with the client, and failed the stop only if the torrent was running. That [lost resumed torrents](bugs/leases/bt1-resume-during-a-stop.md) in three ways, so for a time every stop failed. Now the node [asks again after a success](bugs/leases/x-pause-loses-a-shared-tier.md).

## rtorrent and a seeder who comes later

By its source, rtorrent waits at least five minutes after an answer, two minutes for an answer, and 5, 10, 20 and up to 320 s after each failure. It takes no introductions.
So a download of rtorrent's that has no peer at all is kept waiting for up to 100 s while the node looks again every 10 s, and is then given a failure. The test's whole
story now takes 11 s, where the file had not come a minute after the seeder.

By those figures a seeder is heard of within a minute for the first nine minutes, and within 320 s later on. That is calculated, and not measured. Failures alone would have
given the minute for the first 75 s. A download that has been given any peer keeps to rtorrent's five minutes.

## Downloaders that pass for seeds

A missing or empty `left` was read as 0. Now only a number that is 0, or the event `completed`, makes a seed, and the last `left` counts, since a stranger's URL comes first.

aria2 says `left=0` until it has a magnet link's metadata, and nothing else in the announce differs from a fresh seed's. Its extension handshake does: it has no `metadata_size`. So the node
asks an aria2 that claims to seed and has moved no bytes. In the test both kinds were found within 1.5 s. A slow one is [asked again](bugs/leases/slow-aria2-called-a-seed.md). If the handshake fails, the node believes the announce.

## Names in Kubo's addresses

The router dropped every DNS name that is not under TLS, since its owner can point it at the reader's LAN, and the provider went with it. Passing the name on would reopen that.
Having the publishing node add its own address would be wrong for a name that leads to another host. So the reading node resolves the name, with `go-multiaddr-dns`, and passes on the addresses
that are safe. It asks at most four questions for a record, and waits two seconds. A provider with no safe address is given by its peer ID alone, as the specification allows.
