# A security review, and floods from one address

**Looked at,** by someone who had written none of it: the protocol and the threat model; `wire`, `identity`, `record`, `network`,
`limit`, `keeper`, `repair`, `store`, `udp`, `driver` and `reach`; how `peer` serves, asks, repairs, caches and remembers; and the API,
the page, the tracker, the IPFS router, mDNS, port mapping and file permissions. Not the table or the lookup.

Nothing was found in the nonces, replay, reflection, domain separation or key checks, and no packet that panics. The page, the API's
checks of origin and host, and the file permissions held too.

## Found and fixed

Each has a test that failed first, most in `internal/peer/abuse_test.go`.

| What a stranger could do | Seen | Now |
|---|---|---|
| Name an honest peer at its own address and relay the sealed datagrams | both ends moved the other's table entry to the relay | a peer that is asked at an address not its own says that it does not serve there |
| Use many ports, or a /64, as many sources | 21% of a core, and its subnet's whole share | a source is a host: 5% |
| Take every place for courting, fetching or caching | no new neighbour pinged; others' fetches refused; 8 of 8 caches | each is rationed by source |
| Claim a false position, and be pinged | | the work is checked first |
| Have the whole store gone through for nothing | 0 of 500 others served | each copy gone through is charged |
| Store short records, then make them long | one owner had 2.5 times the quota | growth is rationed too |
| Use up its subnet's share of the disk | its neighbours' records declined | a host has half of that share |
| Say that its requests are renewals, which slowed the node's own | 11 keys saved in a minute, against 59 | the backlog counts only its own requests |
| Aim introductions at a victim | 981 pings a second | 6, then one a second |
| Get 3.6 times its bytes back while the node repeats requests | | those pings go once |
| Have Kubo dial a private address, or the node a NAT64, 6to4 or site-local one | | left out |
| Choose what the tracker publishes, in a torrent's announce URL | | a second `info_hash` is refused |

## Floods

`make floods`: a real node among 24, with the production puzzle's memory and no difficulty, so that fresh identities are free and
valid. One address sends 220,000 to 390,000 well-formed requests a second from 256 ports. Meanwhile 50 strangers a second ask once
each from other addresses, one in nine from the flooder's subnet, and one in ten with a record. The floods follow each other on one
node. Memory is the peak resident size, the program's text included. The machine was busy; one run each.

| Flood | Served before | Peak | Served now | p99 | Peak |
|---|---|---|---|---|---|
| none | 100% | 19 MiB | 100% | 2 ms | 20 MiB |
| one identity's lookups | 85.6% | 22 | 99.4% | 32 ms | 21 |
| fresh identities' lookups | 86.2% | 23 | 100% | 6 ms | 22 |
| fresh identities' records | 85.0% | 27 | 100% | 7 ms | 25 |
| one identity's records, until it has half of the quota | 64.4% | 89 | 99.9% | 22 ms | 54 |
| longer versions of those | 64.9% | 271 | 100% | 6 ms | 54 |
| comparisons of all that it holds | 0% | 271 | 100% | 6 ms | 54 |

The fifth flood was lengthened from 150 to 210 s, since the node now takes its records more slowly.

- With the fixes above alone, 94 to 99% were served. Most of the rest were lost in the socket's queue, which such a flood fills in a few
  milliseconds. So on Linux a socket filter now drops 15 in 16 of a flooder's requests. Dropping them all would hide when it stops.
- The first tenth of a second of a flood still costs others their requests: 3 to 5 of 500 in three runs, where the bound is 5.
  The later floods find the filter in place. On a machine with more work than cores it was 7, and the run failed (75ecc30). The node
  had served the flooder's whole burst, about 5,000 requests, before it called it one. It now does so after 512, and lost 1 on that machine.
- Held to three cores, the last three floods fail: 60 to 97% are served. From about the 110th second the 23 neighbours copy the hoard, and the
  node was seen to get an eighth of a core. One such run ended when the benchmark could not open a reply.
- Compaction read the whole log into memory. It now goes through it twice, and the collector runs sooner on a heap of over 16 MiB.
- **A wrong guess.** A steady 1.1% went unserved, and I blamed one owner's hoard for using up its subnet's share. It was the earlier
  flood of fresh owners.

## Faults that turned up on the way

- `TestAnArchiveStarvesNothing` had been loosened to let a node at the lowest cap turn away a third of its neighbours' requests. It
  has its first bound again. A quarter of the cap is kept for answers, and 1 of 47 is turned away, where it was 23 of 71.
- A reading made at most 32 fetches, in the order that it had asked, and so missed a last signer behind 22 dead peers. It may make 64.
- The simulated `power-cut` timed a lookup out on 3 of 24 seeds, before these changes and after. A round of catching up with every
  neighbour now runs 16 sessions at once, not 4. It still fails on 2 of 40 seeds, 17 and 24.

## Left

[The threat model](../docs/threat-model.md#one-node-against-strangers) lists what a stranger can still do. Besides, only Linux thins
a flood, garbage is not thinned, and one source's updates can keep a disk writing about 700 kB a second, by arithmetic.
