# What a holder's first answer carries, and how long follow-ups wait

All figures are simulated, or from tests on virtual time.

## The problem

R2 was the last wrong answer with a test. Sixteen honest holders list a full page and fall silent, and eight liars go on replaying. A first answer had room for 20 versions and one record, so a quarter of the owners
had been listed and never shown. That looks just like 16 placed IDs that bluff, and the reader believed the eight.

No rule can tell the two apart. Only a record that has already arrived can, and records are paid for with padding before the reader knows whether the key has any.

## The options

"Copies" is how many holders send each record of a full page. The bytes are those of the 24 requests, and are reckoned.

| | Requests, kB | Copies | Why not |
|---|---|---|---|
| As it was | 5.1 | 1.2 | |
| Pad every request to a whole datagram | 9.9 | 7 | It would close the gap for records of the usual size. But every lookup would upload twice as much, also for absent keys |
| Pad none, and ask again if the key is large | 3.2 | 0 | It is the cheapest, and has R2 for every key with several owners |
| Do not count holders who have been shown to be out of date | 5.1 | 1.2 | It passes the test and mends nothing, since liars can replay just the owner whose stripe they hold. And placed IDs can make honest holders look out of date, with records of their own |
| An erasure code over the page | 5.1 | any 13 answers | One liar's fragment spoils the decoding |
| **Pad every other request, and pack the records** | **6.7** | **3.6** | Chosen, at c51881e7 |

Packing gains by itself: a datagram has 4 records as they are, 5 as differences, and 6 once a shown record stands in for its listed version.

With the eight replayers drawn at random, in 300 lookups each, no owner came old from keys of 1, 5, 10 or 15 owners. Of 20 owners, 22 in 6,000 did, in 10 lookups. So the test's history is mended, and a full page keeps a
chance of 1 in 270 an owner, so R2 [stays open](../docs/bugs.md). It takes a flood that silences a whole home within one round trip. An attacker who has that can as well begin it sooner.

The price is 1.6 kB on every lookup of providers. A reader whose calls queue for its cap does not pay it, and times out in that history instead.

## What failed

- **Asking half of the holders for no record at all** saved 1.6 kB, as the record comes 19 times. Two tests of slow last survivors then gave "not found": the survivor listed its record, and the liars outvoted it before it could show it.
  It was removed in f89be8e5. The copies are the slack that lets one honest answer be enough.
- **My first measurement was flattered.** It showed no old owner at all, because half of each stand-in signature was zeros, which pack into nothing. The simulator's signatures have been mended. Those of `rpctest` have not, since the bounds of two tests of repair rest on them.
- **Padded fills** of caches were given up for short ones. A cache has most records already, and the holders' uplinks are what limits a hot key.

## Follow-ups

The slowest ordinary lookups were those in which one liar answered at the last moment that it held more than it listed, and then had another patience, or two at a cache.

Requiring a full listing with such an answer would beat the lab's attacker and no other, since junk versions cost nothing. So the wait is cut instead, at 0cb1a3d4: up to three silent witnesses, or two caches, get 0.65 of a patience.
With round trips of 120 ms at the median and 600 at p99, placed IDs then win 6.6 times in a million, and only for a withdrawn owner of a key with over 20. A follow-up whose records others have brought meanwhile is not waited for at all.

This and the fuller first answers took `promise-50k`, cut to 22,000 peers and 40 s, from a p99 of 1,066 ms to 974. The second run had 750 lookups a second and the first 1,000, so the gain is less than it looks. They were not measured apart.
With the shorter wait for the silent, the sampled lists and [the work on hot keys](hot-keys-sooner.md), the first run's settings gave 624 ms and 26.8 kB at cbd0c22c.
