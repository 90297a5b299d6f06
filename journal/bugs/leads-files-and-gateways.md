# Leads about `share`, `get`, the gateway and the public tracker

A model tested these at 46615e54, on real processes in network namespaces. [The index](README.md) lists the bugs that it found. What held was tried once, unless a row says otherwise.

## Suspicions

These were seen, and not traced.

- **In one run of the load below, a sharing node gave no list for `GET /v1/library` after 110 s of calm.** It may have died. Neither the answer nor its log was kept, and three more runs with that seed did not repeat it.
- On a node that was cut off, `rare` took 270 s to call 120 keys unknown.
- With `--listen`, the catalogue before the present one stays published and served until the next change, with the names of deleted files.
- A subfolder that cannot be read has its files withdrawn at once, although the server at `--base-url` may still have them. By the code, a passing error such as a lack of descriptors does the same until the next scan.
- The JavaScript client takes `"ended": [null]` for a failure, and the Go client for a lie. The first is then unconfirmed, and the second settled.

These are read from the code.

- A `get` whose disk stalls for over 20 s may drop its only provider as stalled. The next run resumes.
- A catalogue that is written while a renamed file waits to be read lacks that file until the next version.
- A catalogue that is deleted from its folder within 2 s of being written, as by `rsync --delete`, is not written again until the next change.
- With `--base-url`, the catalogue is overwritten before its pointer moves. While the node is off or cut off, followers get the wrong hash.
- The index does not know a file's device. Two images with fixed times, such as squashfs, could have files with the same size and inode.
- A gateway that has yet to hear of a raise of the difficulty shows records that its client takes for lies. Another gateway's answer is then settled alone.
- A provider that trickles a wrong file for longer than a sample, or appends an old version by ranges, still costs a download what it had.

## A load with faults

Four folders changed at random for 150 s among 20 nodes, two with `--listen` and two with `--base-url`, and all with catalogues. Their commands were killed and stopped, their nodes were killed, paused and cut off, and other members restarted.
Two readers mirrored the catalogues throughout. No fetched file had a wrong hash. After 110 s of calm, each of about 500 hashes was found if a folder had it and not found otherwise, and a mirror equalled each folder.
That was run once before the fixes, once after most, and four times after all with a third seed. One of those four could not be judged, as the first suspicion above says. It did not judge lookups during the faults, and had no liars.

## Cases from reports on other software

| | Tried | Result |
|---|---|---|
| 1 | A file of full size, half written, whose writer pauses for 40 s | Only the final hash was published. A write during hashing was not tried |
| 2 | A changed byte with the same size and time, while `share` runs | The old URL gave 404 at once, and the new hash followed. [An edit by a memory map](files/x-mapped-edit.md) is missed on tmpfs |
| 3 | A disk below the folder is unmounted, `share` restarts, and the disk returns | It warned, and read nothing again. The catalogue was not looked at |
| 4 | An unreadable subfolder with `--once` | Exit code 2, and a warning that names it. Its files are withdrawn meanwhile |
| 5 | 20,000 files of 300 contents while `share` is paused; an edit inside a renamed tree | In step within 5 s each. The watches were not exhausted |
| 6 | A parent swapped for a link to a secret, and a file for a FIFO | 404 at once, and nothing outside was published |
| 7 | 40 odd names, with joiners, both Unicode forms and Latin-1, by `--listen` and by `--base-url` with a mock server | The mirrors were exact. [`rare` lost a last space](files/x-rare-trims-a-name.md). nginx was not tried |
| 8 | HTML with a script | It is served as an attachment of `application/octet-stream`. No browser was tried |
| 9 | Resuming from servers that give 200, 416 with a body, or another range | The right file. But [a page with 200 erased the part](files/x-dead-links-spoil-a-download.md) |
| 10 | A wrong part under another length, and then an honest provider | The next run had the right file |
| 11 | Loopback, mapped loopback, `localhost` and the node's own address | All were refused. A name that changes, NAT64, redirects and a proxy were not tried |
| 12 | `../x`, `/x`, hidden names, a path through a link, and a part's name | All were refused, and the rest were fetched. A link at the part's name was not tried |
| 13 | `p` beside `p/b`, and a target that appears during its download | Nothing was replaced, and the command failed. exFAT was not tried |
| 14 | Two mirrors into one folder, with repeated hashes and names, and a name of 255 bytes | Every finished file had its hash |
| 15 | A `.gz` file with `Content-Encoding: gzip` | It matched its hash. A body that inflates was not tried, and nothing is inflated |
| 16 | `--interface` with dead addresses and a dropped tunnel | Not tried |
| 17 | A forged `X-Forwarded-For`, directly and through the named proxy | The limit held. Two headers were not tried |
| 18 | Nine private routes, also with `..` and `%2F` | 403, 400 or a redirect. They were asked directly, and not through a proxy |
| 19 | A /64, and a million prefixes | Not tried |
| 20 | A caching proxy | Not tried. [A gateway that has slept](lookups/x-gateway-sleeps.md) gave an old answer |
| 21 | Three honest gateways and 46 owners at five limits, before and after 26 withdrew; a fourth that sends odd JSON | Both clients had each owner once. [One gateway that is behind](lookups/x-gateway-behind-hides-owner.md) cost an owner. Slow gateways were not tried |
| 22 | Keys of small order, and large numbers | Not tried |
| 23 | UDP in both IP versions on one socket, and a scrape with bytes above 127 | Right. The asker by IPv6 was on loopback, and had no peer to be given |
| 24 | A connection ID after 110 s, and from another address | The first worked, and the second got an error and changed nothing |
| 25 | Millions of hashes | Not tried. Visitors who stopped were out of the records 31 s later |

`rare` had no wrong count for 120 keys with 0 to 3 providers: in calm, while its node was cut off, after that, and 70 s after a provider was killed.

## The fixes since protocol 4

Another model read the fixes up to 261b1261, and tried to break them on real processes. It found four bugs that they had caused: [a withdrawn seed](leases/x-restart-withdraws-busiest-seed.md), [a lost place in a tier](leases/x-pause-loses-a-shared-tier.md),
[a wrong URL](commands/x-find-shows-plus-for-space.md) and [a stop that left files published](files/x-stop-after-a-new-link.md).

| Tried | Result |
|---|---|
| 48 torrents were added, paused, resumed, checked and removed at random for 70 s, in Transmission | 75 s later all records matched the client |
| The same in qBittorrent, twice with one seed | Three were not published. The client was still checking those, and 46615e54 gave the same three |
| The same with another seed, while the node was killed and paused | Four were not published. Each was a download that had been told to check, but their states were not looked at |
| One torrent was paused and one removed while the node was off | Both were withdrawn, and a third stayed |

The changes to `get`, `provide`, the API's lists and conditional writes, the gateway and its clients' paging were only read. rtorrent and aria2 were not run.
These suspicions are read from the code.

- `follow` in the tracker also takes a refusal for proof, so a download whose lookup has failed could be withdrawn if it is the busiest of a client at its limit of connections. `checkStart` could refuse such a torrent as not held.
- A Go program that passes a multiaddr's `String` to `ParseAddress` turns a space in the path into a plus.
- When a running `share --listen` follows its link, files that both folders have are published and not served until they are hashed again.
- If the new folder is being shared by another command, the one that follows its link exits, and withdraws nothing.
- Ending a former folder withdraws its catalogue's pointer, even if a third folder has taken that label since.
- libtorrent waits longer after each failure, so a torrent that is resumed during several stops in a row may stay withdrawn for minutes.
