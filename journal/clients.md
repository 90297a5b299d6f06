# Publishing for BitTorrent and IPFS programs

All figures are real: 13 nodes in network namespaces on one busy machine, one run each.

## A program that vanishes

**Problem.** Kubo has no call to take a record back, and Transmission 3.00 sends no `stopped` when it quits. We assumed that
it did until a test waited for the withdrawal in vain; a stub tracker got none either.

| Option | What is wrong with it |
|---|---|
| Let the node renew, and withdraw after a silence | A node that restarts has forgotten the silence, and renews for ever |
| Publish once for each request | A failed publish, or a new home address, stays wrong until the next request: 22 hours with Kubo |
| A lease: publish once, and again for the time that is left after a failure or a new address | It needs a table |

**Choice.** The lease. Its table also orders a key's publishes, merges those that wait, keeps 8 in progress at most, and lets
two programs share the one record that a node has under a key. It was at first only in memory, which
[lost records at a restart](bugs/leases/g4-leases-on-disk.md).

## Kubo's peer ID

**Problem.** Kubo must be dialled by its own ID, while a record is signed by the node. Kubo's signature cannot travel with
it, since it covers a whole batch of keys, which need not fit in a record.

**Choice.** Each address ends in `/p2p/ID`, which needs no new kind of record. One more record, under the ID as its key, answers
`/routing/v1/peers`. We could have put only the ID in each record and the addresses in that one, which is smaller, but every
fetch would then wait for two lookups in a row.

**Cost.** Any member can name any ID. libp2p's handshake exposes that, and answers merge all claims for an ID, because
boxo's client takes only the first. Enough false claims can still crowd the true one off the page. A node's own ID is safe
from this, as its signed address record is preferred to any claim.

## How many records

Private MiB of a node that also holds a copy of each record, as every node of so small a network does. Idle, it has 4.5.
Each IPFS record had seven addresses to choose from, which nearly fills it.

| Records | Torrents | IPFS blocks | That many of each |
|---|---|---|---|
| 1,000 | 11.0 | 13.7 | 18.2 |
| 2,000 | 15.1 | 22.2 | |
| 2,000, with `GOGC=25` | 11.3 | 15.1 | |

We first allowed 2,000 of each, and now 1,000, so that either kind stays within 15 MiB. Both at their limit do not. A full table
refuses new keys rather than forget old ones, so that the program hears of it.

## Smaller things

- **Answers may not be cached, and NDJSON is not early.** A cache would add its age to the 60 seconds, and could serve a record
  that has expired. A stream cannot take back a record that turns out to be stale.
- **The announce interval is the time since the client started,** from 30 s to 15 min. `left` cannot tell a download from a
  seed, since aria2 sends 0 for a fresh magnet link. [bittorrent.md](bittorrent.md) has what was added for clients that do say.
- **Transmission's uTP is off in the tests.** The two that fetch from aria2 took 55 and 85 s with it on, and 22 and 29 s without.
