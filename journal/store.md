# Store: an append-only log

## The problem
A receipt says that a record is on disk, and a lookup must remember the highest number that it returned. So every publish
waits for a sync at 20 peers, and many lookups wait for one too. The core keeps everything in memory. Of a disk it needs
only writes made durable in order, and one scan at start. Losing confirmed data without saying so is the worst outcome,
and counts for more than speed. The plan was bbolt, and the first version used it.

## Options
bbolt 1.5.0, pebble 2.1.7 (256 KiB memtable, 1 MiB cache), and a log of our own. All figures are real, with 67-byte keys and
181-byte values, on ext4 on a busy machine. Its virtual disk syncs in 0.1 ms; a home disk is far slower, and there the
number of syncs is what matters.

### Damage
600 entries, written in 200 commits and closed cleanly. Then 900 trials: 300 each of a flipped bit, a zeroed 4 KiB block,
and a file cut short, at a random byte that was in use.

| | Refused with an error | Unharmed | Crashed or hung | **Wrong data, and no error** |
|---|---|---|---|---|
| bbolt | 0 | 44 | 592 | **264** |
| bbolt, with a checksum in each value and its panics and faults caught | 841 | 59 | 0 | **0** |
| pebble | 10 | 4 | 0 | **886** |
| log | 900 | 0 | 0 | **0** |

So small a pebble store is all in its last write-ahead log, where damage passes for a write that was cut short. Hardened
bbolt has one hole that the random trials missed: with a bit flipped in its newer meta page, it opened without complaint
and with 9 of 10 commits.

### Power cuts and a full disk
We shut ext4 down without flushing its journal, at a random moment of steady writing, 25 times for each store. None lost a
confirmed write. That drops what was not synced but tears no sector; torn writes are simulated in the log's tests only.

On a full tmpfs, bbolt and the log returned an error, and took the same write once there was room. Pebble had not
returned after 10 s.

### Real power cuts, with whole nodes
[lab/powercut](../lab/powercut) runs a network of 24 nodes on one machine, with 48 clients that publish and look up as fast as they
can, and writes what they are told in a ledger on another disk. So one cut takes every node at the same instant, and no survivor
can hide a loss. After each cut, and before any node starts, it reads each store. Every signer must hold its record or a newer
one, every owner its number, and every reader its mark.

The machines were 2-core virtual ones whose loss of power drops unsynced writes on ext4. All were cut together, 11 to 41 s apart
at random: 19 times with disks unlimited or at 2,000 operations a second, and 9 more at 300; later 17 times on newer code. The stores were compacted many
times on the way. Two builds that were broken on purpose show that the test can fail.

| Build | Cuts | Cuts that lost something | Receipts lost | Owners' numbers, readers' marks |
|---|---|---|---|---|
| unbroken, on two machines | 56 | **0** | **0 of 1,673,000** | none of 209,125 and 208,252 |
| the same, after compaction was rewritten | 34 | **0** | **0 of 900,056** | none of 112,507 and 111,939 |
| with no sync | 19 | 19 | 1,860 to 24,278 in each | lost in each |
| signs just before it syncs | 28 | 8 | 2 to 21 in each of those | marks in some |

Between 35 and 640 calls ended in the last second before each of the 90 cuts, and every store opened. The test sees only the eight
receipts that a publish returns. These machines tear no block, and any sync there saves all renames, so a missing sync of a
folder would have passed. A compaction lasts milliseconds, and we do not know that any cut hit one.

### Cost

| | bbolt | pebble | log |
|---|---|---|---|
| Syncs for a commit | 2 | 1 | 1 |
| Commit of 1 entry among 600, median | 0.20 ms | 0.10 ms | 0.09 ms |
| its CPU | 115 µs | 84 µs | 43 µs |
| Commit of 100 among 200,000, median | 3.0 ms | 0.37 ms | 0.18 ms |
| the slowest of 1,000 of those | 26 ms | 156 ms | **573 ms** |
| 200 stores on one disk, commits a second | 9,100 | 21,900 | 19,100 |
| Open and scan 200,000 | 107 ms | 297 ms | 225 ms |
| Private memory of the test program at rest, 600 / 200,000 | 3.4 / 5.4 MiB | 5.1 / 14.3 MiB | 3.4 / 5.8 MiB |

## Why the log
Pebble is out on damage and on the full disk. Hardened bbolt would have done. The log notices the damage that bbolt misses,
needs no recovery from faults, commits with half the syncs, and is about 350 lines. It can also keep 256 KiB of disk in reserve
beyond its end. When the disk fills, the node takes no new records, and its own lookups go on working for about 7,000 more
sequence numbers.

A plain log has pebble's flaw: it cannot tell a damaged tail from an unfinished one. Ours writes, after each sync, how far it is
durable. A bad frame before that mark is damage, and the node refuses to start. The mark itself rides on the next sync.

## What it gives up
- Compaction rewrites the whole store and holds up writes meanwhile: 4 ms at a peer's usual share, over half a second at the
  full quota. At first it read the log into memory, and opening 200,000 entries peaked at about 150 MiB. It now goes through the
  log twice instead ([security.md](security.md)).
- Compaction needs free disk for a second copy, where bbolt reuses its pages. Without it, the node says that the disk is full.
- It trusts, as SQLite does by default, that a power cut leaves alone the bytes that a write did not change.
- Damage to the very last commit goes unnoticed if the power also failed before the mark reached the disk.
- On a copy-on-write file system the reserve reserves nothing, and a full disk fails lookups at once. We tried only ext4 and tmpfs.

## Wrong guesses
That a database brings checksums and a log brings risk. bbolt checks only its meta pages, and returned altered records for
264 of 300 flipped bits.
