# A malformed row caused a panic, and some provides took the node many seconds

**Found by** fuzzing, and by [`inputs/worst`](../../../lab/scripts/inputs/worst.py), which gives a real node's routes and commands about 1,400 inputs at their limits and at ten times those.

| How it showed | Cause | Fix |
|---|---|---|
| A stored row with an unknown writer panicked. The store's checksums would have had to pass it first | The writer was used as an index | It is refused as malformed |
| A plain record with an expiry of 0, or centuries ahead, could not be signed again | A claim has a narrower range of times | It gets the nearest of those |
| A provide through the IPFS router took 12 to over 40 s of processor time, with a long signature, a long peer ID in an address, or 5,500 addresses | Decoding and comparing took quadratic time | The ledger looks at no more than 255 addresses of a lease. The lengths are the router's to check |
| A line of 1 MiB in a list took up to 2 s and 140 MiB | Patterns that could only match at its start searched all of it, and each of half a million cells got an error of its own | Those patterns are anchored, and a cell of under 8 bytes is taken for a word at once |
| 10 MiB of bad lines gave over 100 MB of messages | Each is reported, and may name a file, which takes a call to the system | `find` gives up if it can read none of the first 4,000 entries. `provide` and `withdraw` go on, since they would leave out the user's word |

**Cost.** `find` no longer gets to keys that come after 4,000 bad lines at the start of a list. It says so.

**Tests.** The kept inputs of `FuzzDecode` in `ledger` and `FuzzParse` in `record`.
