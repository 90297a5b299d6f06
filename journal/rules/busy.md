# One busy node

These were the rules in full at 1b7f746a. [The design page](../../docs/busy.md) is the one that is kept up to date.

A seedbox, an indexer or a public gateway puts thousands of users behind one node. Such a node needs `--upload-cap 0` and a high
`ulimit -n`, and no other setting. This page says how much it can serve, and how. [overload.md](overload.md) covers what every node
does under strain, and [the journal](../busy-node.md) has the reasons.

## How much it serves

`make bench-busy FLAGS="-own 0-7 -others 8-31"` loads one node among 301 real members, at a round trip of 100 ms and without caps.
Half of the calls are for keys without records, and every answer is checked. [The command](../../lab/onenode/main.go) lists its steps.
These are right answers a second on a virtual machine with 32 AMD EPYC cores, in three runs in turn with 48d5d43a. In the third, the
host kept the machine's processors waiting for 429 s in all, against under 5 s in the others.

| Load | Cores | 48d5d43a | Now | Third run |
|---|---|---|---|---|
| New keys | 1 | 271 to 296 | 2,194 and 2,218, at a p99 of 0.5 s | 1,464 |
| The same, with 18,000 offered over 8,000 connections | 1 | 2 to 5, in up to 550 MiB | 1,908 and 2,231, in up to 326 MiB | 1,216 |
| New keys | 8 | 318 to 328, under Zipf's law | 9,079 and 9,801 of 10,000 offered, at a p99 of 0.9 s | 6,143 |
| The same through `/routing/v1` | 8 | | 8,275 and 8,396 | 3,846 |
| Zipf's law over a million absent and 80,000 saved keys, at the public gateway | 8 | | 17,695 with 2% failing and a p99 of 0.9 s, and 18,099 with none and 0.2 s | 7,565 |
| Repeated announces | 1 | 1 to 5, with 400 offered | 1,102 and 1,106 | 192, before they were bounded |
| Memory for a watch over HTTP | | 71 to 74 kB | 22 and 23 kB | 23 kB |

In the second row the refusals are slow, so the connections fill and most of the offered calls are never sent.

These were measured once:

| Load | Cores | Result |
|---|---|---|
| New keys through the Go package | 8 | 12,300 a second, with 3% refused |
| One list of new keys at `/v1/lookups` | 8 | 4,000 a second |
| Pages of 20 records | 8 | 2,000 at `/v1/providers`, 1,100 to 2,700 at `/routing/v1`, 1,700 in a list and 3,200 in Go |
| Ten saved and ten absent keys | 8 | 25,000 a second on three cores, which was all that was offered |
| Announces, with more offered than it can take | 1 | 1,400 repeated ones, or 390 under Zipf's law, where most must be published |
| A lookup among 2.2 million members, by `make bench-cold` | | 8.3 ms of processor time among strangers, and 1.6 to 2.6 ms among members that it remembers |
| A bystander's p99, beside 6,500 lookups a second at members with default caps | | 113 ms, and 203 ms before. Each is of under 200 calls. The members sent 87% of their caps |

The public gateway takes one connection for every eight files that the process may open, and closes any more. With `ulimit -n` at 20,000, that held it to 21,000 calls a second.

## Identical lookups share their work

Calls for the same page share one lookup, if that has yet to send its first request. So each answer is as fresh as a lookup of the caller's own would be.
Marks, expiry, blocks and limits are applied for each caller, and each is shown the `cost` of the whole lookup. Watches, and callers whose deadlines differ by over 250 ms, share nothing.

While identical lookups overlap, they begin 50 ms apart. However many callers want a page, its holders are therefore asked about 20 times a second.
Only the [public gateway](../../docs/guides/gateway.md) reuses an answer that is already there.

## Using every core

A node runs on one thread until its programs keep it busy, which takes a few hundred lookups a second. It then takes all processors, until it has been calm for 10 s.
Requests from other peers never cause that. `GOMAXPROCS` overrides it.

| When | What runs beside the protocol core |
|---|---|
| 32 calls are open, and there are two processors | HTTP, reading and writing the socket, opening replies, and checking their records' signatures and owners |
| 500 lookups a second are asked for, with four processors, no upload cap and over 64 members | *Shards*, on three quarters of the processors and at most 24 |

A shard is a further protocol core in the same process, which looks up one range of the keys. To the network it is an ordinary client, with a
temporary key and a UDP port that the system chooses. A firewall must let replies in at such ports, or the node does without shards. A shard starts from the node's lists of members, as the node would after a
restart. Shards stop a minute after the load has gone, and at once if a cap is set.

The marks stay with the node, which *adopts* each answer by writing its marks to disk before any caller sees it. The node makes the lookup itself in these cases:

- It holds records under the key, or the answer lacks its own record.
- It has any doubt about its link, its lists or its records, or no shard is free of such doubts.
- The answer is "not found", and a fifth fewer members than usual answer the node's polls.
- It has seen a newer version of a record, or a later address of an owner's.
- The answer has over 40 ended versions.
- The call is a watch, or asks for early records or an explanation.

Twice a second the node tells its shards what share of the members usually answer, and whom it has caught lying. Otherwise a new shard would take one side
of a partition for the whole network. A shard makes its own polls, and finds the silent by itself.

## Remembering members

Each stranger in a lookup costs a puzzle check and a key exchange. A node remembers those for at least 2,048 peers. Beyond 50 lookups a second, each further
lookup in a minute makes room for 128 more, up to 2.5 million, or a quarter of that in each shard. It can keep twice as many before it drops the older half. By the size of the entries,
2.2 million members take about 400 MB. The room is given back after ten calm minutes.

## Refusing

A node has at most 1,024 calls open, and as many more as it has answered in the last 0.4 s. A shard starts from 512. Any further lookup is refused as busy, without the core's lock.
The API and the router give 1,000 such refusals a second for each processor. Further ones wait their turn for up to 8 s, and their connections are then closed, so callers who retry at once cannot take the node's time.
The tracker has at most 1,024 announces in progress, and tells any further client to come back soon.
