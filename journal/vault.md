# A million records at one holder

## The problem
A holder kept every record in memory, at about 335 bytes each, and so had room for 47,000 of one owner's in 64 MiB. In a community of 40 each member holds about 70% of all keys,
so no library over 67,000 keys could be saved. The aim was a million records at one holder in the same 64 MiB.

Three things make that harder than putting the records in a database.

- Repair sums a salted fingerprint of **every** copy, several times in each session, and there is a session every 10 seconds. The salt is new each time, so no sum can be kept.
- The core does no I/O, and one lock covers it. A read that waits for a slow disk would stop all lookups.
- The simulator runs the same core two million times, so a small store must cost nothing more.

## Options
A million values of 215 bytes under random 16-byte keys, with a sync after each 100. All figures are real, from one run on three cores of a machine whose other cores were all busy, with the files in the system's cache.
The two databases were measured in a program that does nothing else, which the commit "lab: measure bbolt and Pebble as a holder's store" has in `lab/stores`. Pebble had a cache of 4 MiB and a memtable of 2 MiB.

The last column is a whole node, so it is not quite like for like. Its syncs were as they came.

| | bbolt 1.5.1 | Pebble 2.1.7 | A log with stubs in memory |
|---|---|---|---|
| Peak resident memory, with mapped pages | 365 MiB | 37 MiB | 56 MiB, of which the stubs are 32 and the program's file 17 |
| Bytes written for a record | 8,400 | 2,270 | 228 of data, and 429 with the pages that syncs rewrite |
| Syncs for a commit, from [store.md](store.md) | 2 | 1 | 1 |
| A read | 3.6 µs | 17 µs | 11 µs, with the hand-over to a goroutine and back |
| A pass over all records | 89 ms, without touching values | 1,046 ms, with opening | 14 ms, with their fingerprints |
| Start | in that pass | in that pass | 2.1 s |
| Size of the test program | 2.5 MB | 16.8 MB | |
| Builds for 32-bit ARM and Windows, without cgo | yes | yes | yes |
| Wrong data and no error in 900 trials of damage, from [store.md](store.md) | 264 | 886 | Not tried so. Each record has a checksum |

I had expected Pebble to fail on memory, and it did not. But neither database can serve repair, which would take it from 0.1 to 1 s for each fingerprint. So both need the same index in memory beside them, and
once that is there, they only add a second one. I had mostly settled on the log by that argument before the figures came in.

Three other designs lost on paper.

| Design | Why not |
|---|---|
| One file of cells, which the core allocates and overwrites | It needs no compaction. But a damaged cell looks like a torn one, so a loss would go untold |
| The present log, with offsets in memory | Compaction moves every offset, and holds up writes for as long as 300 MB take |
| Blocking reads in the core, with prefetching for the usual requests | Any call site would be right by default, and any that was missed would stop the node on a slow disk |

## What was built
[The design page](../docs/design/holders.md#on-disk) has it. Two choices kept it small.

- **A store under 16 MiB does not change at all.** It has no stubs, and its damaged log is still written anew from memory. Migration is then the same code as growing past that size.
- **Fingerprints are of the sequence number and 16 bits of the signature,** and no longer of 64 bits of the signature. That made room for the number in a stub, so listings, offers and audits need no read.
  If an owner signs one number twice, there is one chance in 65,536 that repair does not notice.

## Memory
| A million stubs, which are 30.5 MiB | Heap held from the system |
|---|---|
| Sorted runs that grow to the allocator's next size | 39.2 MiB |
| Pages of 8 KiB, and a full one shares with 15 neighbours (`internal/snug`) | 33.5 MiB |

I had guessed 4% of waste for the runs. It was 28%, because half-empty spans of all the smaller sizes stay behind.

| Real nodes | Records | Private, MiB | Peak resident, MiB |
|---|---|---|---|
| Eight holders that were filled by one owner, with runs | 969,000 | 42 | 60 |
| One of them restarted, with pages | 969,000 | 37 | 56 |
| 39 members who took a million keys of one owner | 699,000 to 748,000 | 35 | 52 at the median, and 58 at most |
| A newcomer among those, which served within a minute, without a cap | 688,000 | | 57 |
| `make full-store` with the default changed to 82 MiB: the smallest records, and most owners | 197,000 and 81,000 | | 50 and 54 |
| `make full-store`, filled with the smallest records. Its other shapes were not run to their end | 1,061,000 | about 57 | **75** |

**The last row misses the bound of `make full-store`, which is 64 MiB.** The program's own file is 18 MiB of it, full marks 3, and the notes for handing over, which a client has for every copy, 4.
By arithmetic a default of about 270 MiB would pass, with room for 700,000 of one owner's records. That is less than the fullest of 40 members got of a million keys, so the default stayed.
Holding the collector's ceiling of 48 MiB for a full store was tried in 09469ad6. A node then spent 60% of its time collecting, and still peaked at 71 MiB.

## What real runs found
- A member that was catching up reached 115 MiB. Up to 65,536 writes may wait for the disk, which a store of 25 MiB could hardly reach. A vault now takes nothing while 3,072 wait. In the next run that member peaked at 67 MiB.
- The status went through all stubs, and the collector's pacing asks for it five times a second. It now keeps a count.
- A store of 29c9538 with 90,990 records was migrated with 20 kills on the way, and had all 90,990.

## What it costs
| | Before | In memory | In a vault |
|---|---|---|---|
| A fingerprint, in ns for each copy | 7.0 | 6.5 to 8.0 | 14 |
| Split into 16 parts | 11.5 | 13 | 23 |
| Getting a key's records, in µs | | | 1 from the cache, and 12 from the system's cache |

`go test ./internal/dht/storage -bench Fingerprint` gives the first two, here on a busy machine. **So a vault is slower at both,** which misses the aim. The profile has half of a fingerprint's time in waiting for memory, since 32 MiB do not stay in the processor's cache.
Touching each page first gained nothing. Going through all stubs as briefs took 43 ns for the split, so sums have loops of their own.

## Checks
For one build, every simulated holder had a vault with a cache of one key, and every row that could rest did so at once. `lanternway-lab soak --seeds 200 --max-nodes 60` then ran 83 seeds, with 124,000 calm lookups and 49,000 publishes, and none failed.
`on_disk` in a scenario gives the first half of that. The real power cuts of [store.md](store.md) have not been repeated with a vault.
