# Public gateways that need no trust

Everyone had to install a program and have UDP. Browsers could not read `/v1`, the only token was the administrator's, and against a mock node `find --api` printed a false address and exited with 0.
The figures below are from real processes on loopback, on three cores of a busy machine, unless they say otherwise.

## One honest gateway must be enough

A signature stops forgery. It does not stop a gateway from replaying an offer that has been withdrawn, and the honest gateway's page simply lacks that owner.

| Option | Outcome |
|---|---|
| Take each owner's newest version from the pages alone | Tried, by switching the second round off. All 26 cases of `TestOneHonestGatewayOfThreeIsEnough` fail |
| Return only what all gateways show | One withholder then hides everything, and honest pages of a large key differ by lot |
| Pass on the withdrawals that a lookup has seen | Done, as `ended`, but not enough. A holder lists no withdrawal unless it is asked about its owner |
| Read the later page that begins at an owner's rank | My first plan. I had taken "the dead keep their places on later pages" to mean that holders list them, and they do not. It would also have cost a lookup for each owner |
| Have the client send the signed versions | The gateway would have to verify strangers' records, and the call could not be a GET that is shared |
| **Name the owners in the first Get** | Chosen. `Query.About` asks for the empty page beyond all ranks with up to 20 owners in `Have`, and the rules of later pages settle them. It needs no new message |

Among 200 real nodes that all provided one key, 67 withdrew and 67 changed their address. Through two replayers and one honest gateway, with UDP dropped, the Go client returned exactly the 133 newest versions in 0.27 to 0.28 s (three runs), and Node in 1.9 s (one run).

**A wrong guess.** I first counted any version on a gateway's page as its word about that owner. But a lookup settles only the records that it lists, and its `ended` may have an old withdrawal from a stale holder.
A liar could then replay a later offer, and the honest gateway was never asked. I found that by reading, and `TestAnOldEndedVersionOnAPageIsNoWordAboutItsOwner` failed before the fix.

**Cursors.** A gateway's own cursor would let a liar skip owners, or move by one rank at a time. So the client picks the salt, and a later page must be full or be the last. The lowest 20 ranks of all pages then lie within the honest one's.
With that, the client is only another source of pages, and package `paging` gives it limits, hybrid torrents and blocks unchanged.

**Who is waited for.** A silent gateway may be the honest one, so it leaves the answer unconfirmed. One that has sent a false record is not, so the answer settles without it. The first round ends at 7 s of 10, or a liar could show a withdrawn offer when no time is left to ask about it.

## Bytes

The client asks by the record's key, which is a hash, so the fallback keeps the promise that no peer is told a pointer's label. The reply has only signed bytes. The API's own JSON would have been about 30 kB for three pages of 20 (estimated).

| A cold lookup through three gateways | Requests to each | HTTP alone | On the wire, with three TLS handshakes |
|---|---|---|---|
| One owner | 1 | | 16.2 kB |
| 20 owners | 1 | Under 20 kB, which a test holds | 31.7 kB |
| The first page of 133 owners | 2 | | 38.8 kB |

## Giving answers again

A kept answer must end when the node sees a newer version, publishes under the key, or changes its blocks. To ask the marks at each call takes the core's lock. So the marks tell instead: they raise one of 65,536 counters, chosen by the key, and an answer stands while its counter is what it was when the lookup began.
A first sighting of an owner raises nothing, or each lookup would outdate its own answer. An answer that is asked for after 8 s is looked up again in the background, which needs no queue of waiting callers.

`lab/onenode`, with 61 members at 100 ms, the node on one core, 5,000 saved keys, one run each and no wrong answer:

| Load | Right answers a second | p99 | Processor time for each |
|---|---|---|---|
| Hot keys, all saved | 15,067 of 15,000 | 12 ms | 37 µs |
| Zipf over the saved keys, at the gateway | 9,987 of 10,000 | 121 ms | 72 µs |
| The same at the node's own API, which shares lookups and reuses none | 2,755 of 10,000 | 1.2 s | 297 µs |
| Zipf with half absent, at the gateway | 1,994 of 2,000 | 177 ms | 278 µs |
| The same | 3,768 of 5,000 | 1.7 s | 205 µs |

The handler takes 2 µs of those 37 (`BenchmarkReusedAnswer`), and the rest is `net/http` and the kernel. So 40,000 reused answers take about 1.5 cores. The limit is the absent keys, which may never be given again and so each need the core.

## Marks

| Option | Why not |
|---|---|
| Mark visitors' lookups like any others | The archive has no bound, and a pointer's second mark never expires |
| Limit the rate of new marks | The bound would be that rate times 16 days, and pointers' marks would still have none |
| Keep none on disk | A small community's gateway would go back to an older version after a restart, for no gain |

So visitors write marks until memory is half full, which can never cause a fold, and further ones go to a bounded table in memory.

## Floods

A flooder that is refused asks again at once, so refusals are held for half a second, and new connections have a rate too. One address has 8 lookups in the node at a time, because at the default upload cap its 20 a second would otherwise fill the queue.
With 1,000 callers at one address for 12 s, over TLS at a cap of 100 kB/s:

| Flood | A bystander's failures | Its median and worst wait | The gateway's cores | Its peak memory so far |
|---|---|---|---|---|
| None | 0 of 116 | 3 and 21 ms | 0.02 | 34 MiB |
| New keys, HTTP/1.1 | 0 of 27 | 338 and 686 ms | 0.2 | 41 MiB |
| New keys, HTTP/2 | 0 of 28 | 335 and 572 ms | 0.2 | 69 MiB |
| Half of them bodies of 1 MiB | 0 of 87 | 12 and 361 ms | 0.2 | 75 MiB |

## Falling back

To switch from UDP to gateways would turn a short outage into a failure whenever the gateways are down. So both run, and the first settled answer wins. With UDP dropped, a node's first announce got its peer in 1.6 s and the next in 46 ms, and it went back to UDP within 10 s of its return.

## The size of the JavaScript package

Node 20's `fetch` ignores the proxy settings, which would silently lead a reader around Tor. With the usual agents the package took 251 kB, of which about 68 were for SOCKS. Sixty lines of SOCKS 5 bring it to 181 kB, or 60 kB packed.
