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

| | bbolt 1.5.1 | Pebble 2.1.7 |
|---|---|---|
| Peak resident memory, with mapped pages | 365 MiB | 37 MiB |
| Bytes written for a record | 8,400 | 2,270 |
