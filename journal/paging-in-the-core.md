# Paging in the core, and what an unsettled lookup hands over

## The problem

The root package read pages in a goroutine of its own, joined the keys of a hybrid torrent, and could itself say "not found" or "no more". The check of who is online said "not found" in a third place, and dropped a record that had been outdated while it waited without telling anyone. The simulator ran none of the root's part.
Unconfirmed records would have needed the same rules again in each place.

## Where it went

| Option | Outcome |
|---|---|
| Keep the root's loop, and share only its pure parts with the simulator | Not built. The two loops would differ in their deadlines and retries, which is where the bugs had been |
| **One call of the core, on its timers** | Chosen. The walk and the cursor moved unchanged, and a cursor of one key has the same bytes |

An answer can still wait between the core and its caller. So it keeps what it was made of, and the driver has it made again with the records that are left. The rule for sending a cursor back is then written once.

A caller's deadline used to cancel the lookup and lose all that it had verified. The tracker always has one. The core is now told of it, and gives the page up an eighth of that time earlier, or 250 ms at most, so that the marks can be written.

## Hybrid torrents

The keys were read one after the other, and the cursor remembered 512 providers. Later ones came twice, and in an outage a call took 20 s.

| Option | Why not |
|---|---|
| A longer list, or a Bloom filter | The cursor must fit in a URL, and a false positive would lose a provider |
| While reading the second key, read the first again and leave out its owners | It loses an owner who adds the first key during the walk |
| One cursor for both keys | An owner with different addresses under each must come twice, and one key's failure would stop the other |
| **A cursor for each, under one salt** | Chosen. An owner's rank does not depend on the key, so level cursors meet it in the same answer |

In the test, with a stand-in for the network, 950 providers of which 700 have both keys each come once, with limits from 7 to 1,000.
**What failed.** When one key failed for long, the other filled the cursor, and the failed key's first page then had no room. That showed on 1 of 10 other seeds. Room is now kept for first pages.

**The price.** Both keys are always looked up, where a full page of the first used to spare the second.

## A member that reaches nobody

The first run of the end-to-end script found no unconfirmed record at all. A member that starts while all others are off is in no replica set, so it never asked itself, and timed out empty for the whole minute that I watched. That is the first member to be switched on in a morning. A page that times out empty is now filled from the node's own store.

## The tracker and the router

| Client | By its source | So |
|---|---|---|
| libtorrent | Reads `interval` before `failure reason`, so a failure can name a time. After a success it waits five minutes at least, and after the nth failure in a row 5 + 12.5 n² seconds | A download without peers gets a failure with an interval of 30 s. That has it back sooner for the first four failures, and later from then on |
| Transmission | Waits 20 s after one failure, and then 5, 15, 30, 60 and 120 minutes, or the interval if that is longer | It keeps the warning. A doubt of half an hour would otherwise keep it away for longer than its record's 40 minutes |
| Any seed | Announces to be published, which has succeeded | It keeps the warning |
| boxo, which Kubo uses | Takes 404 for an empty list, and any other status but 200 for an error. It keeps unknown fields of a peer, as the specification demands | 504 with none, and a field of our own as the mark |
| Helia | By its documentation, caches a 200 for five minutes in browsers | Not mended. The router already says `no-store` |

An answer whose only record is the client's own, from holders who are unsure, was an empty success too. It now counts as a failed lookup.
No real client was run against an unsettled lookup.
