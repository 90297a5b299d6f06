# R5: caches vouched for what they had not heard

**Found by** the simulator's `hot-flux`, a tester who wrote a lying peer, and a tester of histories.

**How it showed.** One request to each cache let 6% of liars bring a withdrawn record back. A record with a lifetime of 10 s, renewed in time, was "not found" in bursts. `hot-flux` had stale answers.

**Causes and fixes,** in `internal/dht/cache` but for the last.

- A question that named an owner twice had the holders list its withdrawal and not show it, and the cache took that for "nothing newer". It now names each owner once, and an answer that lists what it does not show proves nothing about that owner.
- One answer was enough for a check, and where the honest holders' uplinks are full that one is a liar's. Now both holders must answer, or one of them and a third. If most of the home is silent, the silent are not passed over.
- A cache passed on holders' claims, and readers put it out when those were false. It now fetches the records itself, in up to three checks, or refuses.
- A failed check paused those of all keys, and all keys shared one budget for optional checks. Both are now for each key.
- A cache dropped records from its page as they expired, and answered with the rest. It now lists them until it has heard from the holders since. The reader asks about any record with under 3 s left, and the cache relies on what it has heard for half of the life that the record then had.
  To stop serving the whole page at its first expiry would have let one owner with a short lifetime keep every cache of the key cold.

**`hot-flux` was a collapse of the holders' uplinks,** which the cures above made worse at first: 8,430 stale answers in one run of its short form. Counters in the simulator showed these causes.

- In a network of two zones a lister is asked by so few peers that its meter soon took them all for repeats, and the key cooled. More and more readers then relied on the holders' advice.
- Once the holders lost replies, the liars were most of those heard, so those readers all stayed at the home. So did every reader whose groups failed for lack of checks.
- Each such reader and each fill then asked every holder for every record, several times over.
- Liars beyond the home joined in the last phase and outnumbered the honest holders who had been heard, whose claims were then dropped. That gave the stale answers.

[docs/caches.md](../../rules/caches.md#when-the-holders-are-swamped) has the rules that end those loops. A fill also no longer fetches records that its cache has.

With them `hot-flux` meets its five bounds on its own seed: 99.9% success, a p99 of 2.3 s, and no short page without a cursor (simulated). It still has 3 stale answers, where it had 66.
All three were given by two peers that had joined two minutes before. In a shorter run one of those listed almost only Sybils around the key, which points to [R7](../membership/r7-newcomer-among-sybils.md) and not to the caches. Seeds 101 and 102 were not run.

**Tests.** All of `check_test.go` and `swamped_test.go` in `internal/dht/cache`.

**Cost.** A check sends a third request and waits longer if one holder is silent. More checks fail, and their readers go to another group or to the home. For the last 3 s of a cached record, its readers take one more round trip.
When every group of a very hot key is spoiled, most of its readers time out where they used to go home. It takes about 20 addresses to make a key hot, where it took 45.
A cache's page may now list an expired version, which earlier readers leave out as they did before.
