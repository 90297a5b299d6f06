# Less memory for a full store and a million keys

## The problem
[million-upkeep.md](million-upkeep.md) left a full store at 74.6 MiB, against 64, and the owner of a million keys at 131, or 149 with names, against 128. Stubs were 34 MiB of each.
All figures here are real, from one run each, on three cores or the idle time of a busy machine.

## Stubs
That page said that a stub could lose 4 bytes at most. That holds for one stub, and not for a million, which have their upper bits in common.

| Option | Verdict |
|---|---|
| A stub of 24 bytes, with the upper bits in its party | Not built. An owner with a few records would have a party for each, and such a store would hold a third as many |
| A layout for each page, which saves 12 bits of the point too | Not built. Pages share their stubs every few insertions, and would have to pack them anew each time |
| Dropping the program's unused pages from the process | Not built. They stay in the system's cache, so only the figure would fall |
| **One layout for all stubs, which widens when one does not fit** | Kept. A fingerprint takes 14.2 ns for each copy, and took 13.0 |

The gain depends on the data, and one odd record widens all stubs until the next start. The benchmark's records were all alike, which would have flattered it. So it now has the shape `scattered`, whose numbers are random in all 64 bits.

**That shape first peaked at 86 MiB.** The layout widened once more when the store was nearly full, and dealing out the notes for handing over then copied all of them several times.
Those notes took 4 to 5 MiB even at rest. Neighbouring strays go in the same parcels, so the notes are now kept as runs.

| Shape | Records | Peak while it fills, MiB | After a restart |
|---|---|---|---|
| Most owners | 369,393 | 60.1 | 56.0 |
| Smallest records | 1,060,505 | 57.8, where it was 74.6 | 59.8 |
| Largest records | 783,311 | 50.8 | 52.0 when it was stopped |
| Scattered | 1,042,574 | **67.2** | Not run |

So `make full-store` still fails, at the worst shape that I could think of. Its stubs take 29 MiB, the program's file 16, the runtime 5, marks 3, and the memory of replayed packets up to 3. The rest is garbage and gaps.

## A million keys
| Step | Peak without names, MiB | With names |
|---|---|---|
| Before | 131 | 149 |
| Packed stubs, and no names in memory once they do not all fit. By profiles those save 12 and 6 | | 138 |
| A listing keeps names without their lines | **118** | 129 when it was stopped after the first page, with 2 for a profiler |
| A limit that has free pages given back sooner (2f2e202c) | | 129 at the same point. Confirming took 138 s of CPU and not 87. Removed |

**Wrong guess:** I had blamed the free pages that the runtime keeps, and then the listing. An owner with names that is started alone has already had 125 to 127 MiB when it first answers, and had 147 before these steps.
A start let the heap grow by 15% between collections, where a running library gets 3%. With the same pace it has 119 to 121 in three starts, which take as long as before.
**No whole run with names was made after that,** so it is not shown to fit.

Four runs renewed 54, 66, 67 and 64 keys a second, for 40 s to 2 minutes each, where 23 are needed. Nothing was changed for that. The earlier 16 was at a load of 700 or more.

## Tried and not kept
Commits c8c7ea38 and 6c0c642b have these. They pass their tests, but no gain was shown.

| Change | Result |
|---|---|
| The tags of opened packets in a table with linear probing, not in a map | `scattered` peaked at 67.8 MiB with 1,060,445 records, where it had 67.2 with 1,042,574 |
| The index of names is sorted once at a start. Reading a name and printing a key make less garbage | Not measured |

The run with names was void: something answered at the owner's API before the owner had used any CPU, and never showed its keys. `scattered` ran at the same time, and its node had probably taken that port
while the library was being stocked. Give each of these benchmarks a network namespace of its own.

## Not done
- The API answers after 6 s, or 8 to 12 with names. That is the quieter machine: the earlier build took 6.7 s on a folder on which this one took 7.1. The largest part is decoding each row.
- Confirming the keys after a start still takes 70 to 100 s of CPU.

## 100,000 keys through the router
A script made Kubo's calls for 100,000 CIDs, 100 at a time, at a node without a cap among 10 members. All were saved after 151 s, and all of 300 that another member looked up were found. The node peaked at 168 MiB, since rows with leases do not rest.

## A long naming is no stalled disk

`TestALargeLibraryIsListedInOrderAfterARestart` twice failed in the whole suite with "the disk does not keep up". I first blamed the disk, and moved the tests' folders into memory. The second failure was there, so that guess was wrong, and they are on the disk again.

`SetNames` gave a job of any size 8 s, its processor time included. The limit is now on each batch of 1,000 names, and on each name while the file is trimmed. Under the race detector on a busy machine, one run of 400,000 names
took 7.4 s before, and 11.7 s with a sync for each batch, which now succeeds. The test's 30,000 thus need under a second by themselves, and were starved by the package's other tests. It now runs before those, with the same checks.
