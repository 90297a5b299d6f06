# A public tracker

A community could not retire its tracker while some members installed nothing. The node's own tracker is for its own machine: each visitor needed `confirm`,
the fifth seeder of a torrent was refused, and every announce cost a lookup, a disk write and a handshake. It served about 100 announces a second, where opentracker serves 100,000.

So the public tracker is a separate package, `gateway/visitors`, which shares only the messages and the vetting of addresses. It answers from memory, and the network is a background job.

## How a visitor is published

A record is one owner's word about its own addresses, and a heartbeat says that the owner is online. Neither is true of a visitor.

| Option | Why not |
|---|---|
| A second key for visitors, derived from the hash | Every member's announce would make two lookups, whether or not any tracker exists |
| A lease of the node's own tracker, with a marker address | Visitors would use up the room and the four places of the operator's own clients, and be shaken hands with. A full record could keep a visitor and lose the marker |
| **A claim of its own, by writer 5** | Chosen. It is signed, ends by itself, and cannot push the owner's addresses out, since it is filled last. Every record keeps 7 more bytes free for it |

A reader shows such a record as neither online nor gone. That holds for the operator's own client under the same key too, which is the cautious side.

The sample has four visitors, since a member's tracker passes on no more of one owner. It is taken by position in the lists, so it mostly stays the same between two syncs and the lease
then needs no publish. It moves on every ten minutes, or four visitors behind closed routers would hide a swarm for good.

## Which swarms get the budget

A sync costs about 40 kB of upload, so the default cap affords one a second.

- **Syncing on announce, within a rate limit,** was the first idea, and was not built. A client announces all its torrents at once and in a fixed order, so the same first twenty would get every turn.
- So a sweep every 5 s picks the swarms that need it most, by age times size. The need is divided by how much of the table the swarm's founder uses. Otherwise one address with 38,000 invented hashes
  would have nearly all turns.
- A new swarm is synced at once from a second, smaller budget, so that a visitor's first answer has the members. Half of that burst is kept for addresses with few swarms.

The table's room is shared as a switch shares its buffer: an address may have a sixteenth of what is free. A fixed quota that suits a seedbox would let about 20 addresses fill the table.

A visitor who is alone gets an empty list and not a failure, even if the lookup of members has not settled. After a failure Transmission stays away for longer than the table remembers it, and the
visitor's own announce has succeeded. HTTP has a warning for that case, and a download is asked to come back in a minute.

## The table

Each swarm has a sorted array of 8-byte entries for each IP version and role. The order is a secret permutation of hosts. So any stretch is a fair sample, which an answer copies, and the ports of one host
are still side by side, where they can be counted.

An answer was first shared out among the lists in a fixed order, each leaving one more for the later ones in case the asker was among those. That gave the last list nothing when it had a single entry, and it was
the members'. Taking the shortest list first needs no such rule.

Searching from the place that a rank predicts, and copying entries as words, took `BenchmarkAnnounce` from 1,758 to 1,472 ns. That is one run each on a busy core, with both changes together.

## Beside opentracker

`lab/announcer` has a million peers at loopback addresses of their own, in about 110,000 swarms by Zipf's law. The runs were on real processes, in turn, on a quiet 32-core virtual machine, with 22 cores for the load.
opentracker is Debian 12's, with one worker for each core. No answer was wrong. The figures are thousands of announces a second, from three runs.

| | opentracker | First version | [Now](../docs/results.md#the-public-tracker) |
|---|---|---|---|
| One core | 94 to 107, or 76 to 82 without a worker | 88 to 95 | 135 to 146 |
| Eight cores, 192 requests open | 493 to 540 | 422 to 491 | 414 to 457 |
| Eight cores, 1,056 open | No figure | 488 to 533 | 581 to 608 |

The first version ran one thread more than it had cores, so that the node would keep one. A profile had a ninth of the time in switches between threads. That thread went together with the two changes
to the table above, so their gains are not known apart. Each thread now yields after a full batch instead.

**Twice opentracker on eight cores is missed.** Three quarters of the time is the kernel's, and most of that is the send, which on loopback includes delivery and waking the receiver. Both trackers pay that for each reply,
so batches save only the entry into the kernel. With no time at all of its own the tracker would be a third faster. Going further takes sockets that bypass the kernel, and so root.

With few requests open, eight threads with a socket each are probably idle in turn, where opentracker's share one queue. That was not traced. With 1,056 open the peers never finished joining opentracker, and
that also happened in 2 of its 12 other runs with workers. Waiting a second after its start did not cure it, and the cause may be in the load.
