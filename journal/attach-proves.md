# Attach proves that publishing works

All figures are from real programs on loopback: qBittorrent 4.5.2, Transmission 3.00 and Kubo 0.43.1, beside a devnet of 10.

## The problem

Set-ups that users of other programs have reported were replayed against 48d5d43a. In four of them `attach` succeeded and nothing was published.
It had only checked that the client took its calls, and then that some program of that name had announced something.

## BitTorrent clients

| Option | Outcome |
|---|---|
| Check each known setting | It finds only the causes that somebody has met. Kept, but only to name a cause |
| Change the settings | "Always announce to all tiers" also changes how private torrents are announced, which is not ours to decide. Not done |
| Wait until the node has published the torrents | It covers unknown causes too. Chosen |

`attach` waits for the first 200 running torrents, and for 3 s more once one is published, so a library does not hold it up. It gives a first announce 35 s.
A torrent that had the tracker already is told to announce, and libtorrent may put that off for 30 s. A key counts only if a program has announced it, since the user may have provided it by hand.

The first version passed over torrents that were not running when they were listed. But one that has just been added is checked for a second, so `attach` missed that it was withheld, and two tests of VPNs failed. The queued now get up to 10 s to start.
It also failed a client that was stuck on 500 announces to the tracker's old address, just after it had advised a restart. It now asks to be run again instead.

Each part by itself:

- Moving the tracker to a tier of its own mends *Automatically add these trackers*. Before, 0 of 4 torrents were published. Now all 4 are, and their own trackers are still asked.
- Reading the trackers back found a false success in a case that had been passing. Transmission 3.00 writes trackers only to the file name that it would have chosen, and says "success" if there is no such file.
  A report would have been honest, but of no help. So `attach` renames the file, as Transmission does when it migrates a folder. A second link to the file was the first idea. Transmission would load either at its next start, and the old one lacks the tracker.
- In anonymous mode the client was listed as `curl`, so `attach` waited 15 s and said that it had not announced. libtorrent's own parameters now give it away.

With a proxy, or an IP filter on trackers, `attach` now fails after 35 s and names the setting. Both used to end in success.

One call for many torrents, which qBittorrent 5 takes, was left out. A failure could then not be laid to one torrent. With version 5's listing a torrent costs two calls, and none if it has the tracker.

## Kubo's folders

Under `roots` a file in a folder has no record. Kubo's manual suggests `pinned+mfs+entities`, and with `Import.FastProvideDAG` that passed the reported case. **It was the wrong default.**
Kubo's source shows that the shortcut takes only the last root of an `ipfs add`, and is missing from other commands.

| Pinned by | `roots` | `pinned+mfs+entities` with `FastProvideDAG` |
|---|---|---|
| `ipfs add a b c` | 3 of 3 published within 4 s | 1 of 3 |
| `block put --pin`, `dag put --pin` | 2 of 2 | 0 of 2 |
| `pin add` | 1 of 1 | 1 of 1 |

So Kubo keeps `roots`, and the node lists each announced folder through the RPC API before it answers. The files then share their folder's call, verdict and lifetime, and no queue can be lost in a restart.
A folder of 6,000 files was in the library 1.3 s after `ipfs add` had ended. The price is one local call for each root of a round, and one for each folder. Only a recursive pin is walked, since Kubo may lack the files of any other.

A Kubo with a password could have lent the node one of the user's. It gets its own instead, for eight commands, so that `--undo` can take it away.

## The announce's deadline

An announce could wait 4 s for each of three handshakes, then for the disk, and then 12 s for its lookup. One deadline on all of it would have cut short the lease as well, and a client that is answered stays away for minutes.
So the lease goes on by itself, the lookup begins after 4.5 s at the latest and ends at 7 s, and the answer leaves by 7.7 s.
With all UDP dropped and a client that is mute over handshakes, eight announces at once took 8.1 to 18.1 s before, and take 6.8 to 7.7 s now. That is one run of each.

rtorrent is the exception. While it has no peer it is still held for up to 100 s, since after an answer it stays away for five minutes, and after quick failures it backs off as far.

## What stays as it was

- The router gives 20 records where someguy gives 100. Each further page is another lookup, at a popular key's holders. It now reads on only while too few pass the caller's filters.
- A `/dnsaddr` is not passed on beside what it resolves to. Its owner could point it at the reader's LAN a moment later.
- libtorrent will not scrape on its own machine. That is its guard against forged requests, and announces carry the same counts.
- `routing/reprovide` is deprecated, and nothing takes its place under a custom router. Its failure now shows in the status.

## What a review found

Both were found by reading, and are held by unit tests and not by real clients.

- The proof went by key alone, so another client's announce of the same torrent proved this one's. Where the node has another program, the record must now have this client's port. A client that is alone is not held to that, since it may announce another port than it listens at. Two copies of one program are still not told apart.
- The renaming never replaces a file. But of two misnamed files of one torrent it took the last, which Transmission may not have loaded, and Transmission then writes the other's trackers into it. Neither is renamed now.

A stop that overtakes an announce which finishes in the background was read and found sound: the announce looks for a later stop once its lease is held.
