# Libraries through qBittorrent and Kubo

## The problem

Each door took 1,000 keys. The constant hid three costs. A torrent's record lasted 40 minutes, so it was published again at most announces: for 20,000 torrents that is 17 a second for ever, a third
of what the default cap carries. Kubo's calls were answered only once their records were saved, so the node never had more than a few hundred of its keys at hand, too few to find neighbours among.
And several paths went through every lease: each heartbeat, each status, and each announce at a full tracker.

## How a torrent stops being offered

| Option | |
|---|---|
| Short records, in bulk | The traffic above, and a write to disk for each announce. Not built |
| A short lease in the ledger, and a long record signed for it | No traffic, but still the writes, and the ledger would need a second end for each lease. Not built |
| Ask the client whether it still runs | That misses a single torrent that was removed without a stop. Not built |
| **A long lease, with the last announce noted in memory** | Chosen. A repeated announce costs no traffic and no disk. The node withdraws after 32 minutes of silence |

The price is that records outlast a node that is off, by up to a day, and that a restart begins the 32 minutes again. So up to 1,000 torrents keep the short records.

A qBittorrent that quits stops every torrent. In the first run that left 7,525 of 10,000 still to be published again nearly four minutes later. Stops beyond a burst of 100 now wait five minutes. In the next run the
count of published keys was 9,566 when looked at during the restart. Besides that burst, the first 1,000 of an import have short leases until their second announce, and those are withdrawn at once.

## Kubo

The first rule answered at once only beyond 1,000 keys. The first thousand then took over a minute and a half, with 16 calls in progress. Now any round of Kubo's is answered once it is on disk, and the redirects that kept it waiting are gone.
A single `ipfs add` still waits for its receipts. After a restart of Kubo all of its records were published again, probably because its certificate hashes had changed.

## Measured

`make libraries` at about 61be826: 40 members without a cap, and an owner behind a NAT at the default cap, with no added delay. Both stories and other tests shared two cores, so times and processor figures are high.
Every key was looked up from another node after the import, with the owner's node off, after its restart, and after the client's restart. All were found each time. None was looked up during the client's restart.

| | 10,000 torrents | 20,000 pins | 20,000 torrents, at 6132147 |
|---|---|---|---|
| Until all are saved | 3 min 46 s | 6 min 48 s | 9 min 39 s |
| Sent for each key | 0.93 kB | 0.94 kB | 1.5 kB, for a reason that was not found |
| The node's memory | 32 MiB | 57 MiB | 46 MiB |
| After a kill, until the node answers | 0.7 s | 9.9 s | 0.8 s |
| And until all are shown saved | 4 s | 10 s | 4 s |
| After a restart of the client, until all are saved | 4 min 50 s | 5 min 12 s | 4 min 41 s |

After a kill of the client, the 10,000 were withdrawn in 32 min 3 s, and none was found. During the 9.9 s the node extended every pin's lease, which it now does in the background. That was not timed again.

Among only 12 members the owner stores each copy itself, and both clients got 16 keys a second at 3 kB each.

A script gave the router 100,000 keys with eight addresses each. Each fifth took 15 to 23 s and about 50 MiB, so both grow with the job. That was before leases shared their addresses in memory, and the run did not wait until all were saved.

Two profiles were a surprise. The collector took 77% of the processor while the heap was just under the node's ceiling, which no longer applies to a library. And 48% of an announce went on reading the client's open files, several times over, for the same few sockets.
The node now first tries the descriptor at which it last found one.

### 100,000 pins

`make libraries TORRENTS=0 PINS=100000` passed at 9bff4781, in 69 minutes, while a simulation filled the machine. All 100,000 keys were found in each of the four rounds of lookups, which took 92 to 106 s.

| Step | Time | MB sent | Processor | The node's memory afterwards, MiB |
|---|---|---|---|---|
| `ipfs add` | 5 min 20 s | 10.5 | 255 s | 105 |
| From then until all are saved | 30 min 35 s | 85.9 | 305 s | 173 |
| After a kill, the node answers in 4.4 s. From then until all are shown saved | 18 s | 0.0 | 13 s | 189 |
| Kubo restarts and provides all again | 25 min 2 s | 71.6 | 312 s | 196 |

That is 46 keys a second, where 20,000 pins had 49, so the time grows with the job. The memory is about twice [the estimate](packed-rows.md), and more than a million keys without leases take.

## What failed

With 50,000 leases, a full tracker's audit takes a while to find its first suspect. `strangerFillsTheTracker` then failed: qBittorrent never got a place, and it stays away for five minutes after a refusal. An announce now waits for that first result.

## Long lists in the command

`provide -` took 694 MiB for a million keys. Reading the list in parts and packing what waits brought that to 161 MiB.
