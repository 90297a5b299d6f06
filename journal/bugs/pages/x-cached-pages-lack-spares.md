# A hot key's first pages were short once an owner had left

**Found by** the simulator, in `hot-flux` at full size (seed 102), which had 637 incomplete pages.

**How it showed.** In the key's first 25 hot seconds, some groups of caches gave pages of 19 owners or fewer, with a cursor, though it had 2,000.

**Cause.** One of the key's seniors withdrew, and those caches had no spare owner to put in its place. There were two reasons.

- Holders offered spares only for a key that had lost an owner already.
- A fill kept them only if most of its witnesses offered them. While a flash crowd swamps the home, a fill also asks the members beyond it, who hold nothing. Counters showed 12 of 37 offering them.

**Fix.** Holders always offer spares, and a fill keeps them if any witness does.

| That scenario at full size, with 15 s of warm-up and 22 s of load, simulated once each. 6,633 lookups | Incomplete | Timed out | Busiest peer, packets a second |
|---|---|---|---|
| Before | 262 | 0 | 893 |
| Holders always offer spares | 585 | 0 | 1,004 |
| And a fill keeps them | 5 | 1 | 967 |

**Tests.** `TestAPageStaysFullWhenTheKeysFirstOwnerLeaves` and `TestAFillKeepsSparesThoughMostOfThoseWhoAnswerHoldNothing` in `internal/dht/cache` failed before.

**Cost.** For a hot key that has lost no owner, each answer of a cache lists 8 more versions, and each first fill fetches 8 more records. `hot-key` was not run again.

**What is left.** The whole run gained much less than that short one: 150 incomplete pages shortly before the fix and 113 after, of 53,855, with 31 time-outs in both. It still misses its bounds for success (99.73%), p99 (4.9 s) and the busiest peer (1,256).
Those pages were [traced later](x-liars-win-a-swamped-election.md). Most were not short, but lacked a senior.
