# Starting, renewing and listing a million keys

## The problem
[packed-rows.md](packed-rows.md) and [vault.md](vault.md) left four misses: a member wrote 2.7 to 3.0 kB for a key, a full store took 75 MiB, nobody had timed the renewal of a million keys, and
with so many a start took 19 s, a first page 8 s and `list` 334 s.

Publishing a million keys takes hours, so `make million` writes the folders as they would be 15 hours later, when all are due. It has 24 members on loopback, each of which holds every record, the owner too.
All figures here are real, from one run each, on a machine whose load was between 80 and 900. So processor times say more than waits do, and even they are higher than on a quiet one.

## Disk writes
I counted a member's writes for 8,000 keys among 28 or 29 members, at the default cap and 100 ms.

| Bytes for a key | Before | After |
|---|---|---|
| Its row three times, its mark, and the copy that it holds | 980 | 1,030 |
| Compaction | 970 | 0 |
| The rest, which is two pages for each sync | 860 | 790 |
| By the kernel's count | 2,815 | **1,823** |

The earlier page blamed the syncs. But the log was copied whenever it had doubled, whether or not anything in it was dead, and in an import half of it is live. Now it is examined when it has tripled, and copied only if three fifths are dead.
The price is room: up to three times what is live, and not twice.

An import of 100,000 keys was not run again. A library that has been renewed a few times still pays for compaction, which by arithmetic is about 400 bytes for each renewal.

| Not built | Why |
|---|---|
| A slack of 64 MiB | Every idle node's log would grow to that |
| Writing the log's head once a second | Damage to the last writes would pass for a torn one |
| Fewer syncs | Delegates wait for the holders' |

## The start
| Change | Seconds of CPU before | After |
|---|---|---|
| Rows go into their pages in batches, and a seek goes on from the last | 8.1 | under 1 |
| A row rests in the bytes that it had on disk, and is not packed again | 4.3 | 1.5 |
| A name that needs no escapes is read without the JSON decoder, beside the store | 4.8 | 1.8 |
| The whole start, with a million names, from profiles | 27.9 | 11.1 |

The API answers after 9 s. Rows that an earlier build wrote are packed again until they are next renewed. What is left is decoding each row, and the collector.

**The passes after the start are the larger cost.** Each row is woken, considered and put to rest two to five times: at the start, when the clock and the address are known, and when holders confirm it.
A pass fell only from 29 to 23 s of CPU. One that is asked for during another now covers only the rows that were behind, which was not timed by itself. All keys were shown saved after 84 s in one run and 350 s in another.
Most of those passes change nothing. Skipping a class whose setting is the same would save them, and was not built.

## Listing
| A million keys | Before | Without names | With names |
|---|---|---|---|
| First page | 8 s. With names, the client gave up | 0.4 s | 5 s of CPU, and a wait of 11 s |
| `list` | 334 s | 42 to 45 s of CPU, and waits of 77 and 128 s | A wait of 119 s |

- A pass reads each label from its packed row, and unpacks one row of a class. That is all of the first page's gain.
- A caller that turns the page has the rest sorted once, in runs on disk. It used to cost a pass for each 32,000 keys, which grows with the square. If the disk fails, each page takes a pass.
- A page no longer signs each record again, since HTTP never shows the signature.

With names, most of a pass is one read of the file for each key.

## Renewals
A million keys need 23 renewals a second.

| Run | For | A second | Sent for each | Written for each | Owner's peak | Lookups afterwards |
|---|---|---|---|---|---|---|
| With names, on two cores | 2 min | 45.8 | 1,088 B | 1,962 B | 149 MiB | 1,000 right |
| Without, on two cores, at a load of 700 to 900 | 3 min | **16.4** | 2,520 B | 3,339 B | 131 MiB | 1,000 right |
| Without, on idle time | 3 min | 32.5 | 1,387 B | 2,533 B | 130 MiB | One holder's API did not answer in time |

So the upkeep took 25 to 32 kB a second over a day, of a cap of 100, and one run was too slow to keep the library alive. In that one the owner had dropped 3,100 packets as overloaded, and 4,400 renewals had failed.
A few minutes later it renewed 61 a second. No run was on a quiet machine, and no whole round of 6 to 9 hours was run.

All three miss the bound of 128 MiB. The earlier 121 was of an owner that held 718,000 of its records, where this one holds all, which is 9 MiB more. Names take 14.

## A full store
It is still 74.6 MiB, with 1,042,574 records. This is where that goes, from a heap profile of a store that was half full, and from arithmetic:

| Part | MiB |
|---|---|
| Stubs | 34 |
| The program's file | 16 |
| The runtime's tables and stacks | 6 |
| Garbage between collections | 5 |
| Notes for handing over, since the node has become a client | 4 |
| Marks, and the memory of replayed packets | 5 |
| All else | 4 |

Printing the version through cobra's template made the linker keep every exported method. Without it the program is 3 MB smaller, of which the code pages for torrents' names took back 0.8. I expected that to show in the peak, and it hardly did.
A stub could lose 4 bytes at most, since its point, number and address take 20. That and dropping the notes would still leave 66 MiB, so neither was built.
