# A watch that had once read later pages missed the notice of a change to its first

**Found by** a model that tested the fix of [PG1](pg1-watch-misses-online-provider.md), on real processes (`lookups/watch_reads_on`). That fix had made it common. Before, it took a blocked owner.

**How it showed.** A key's providers had all left, and watches asked who was online. Then the oldest came back, and another updated its record eight times. The oldest one's next update took 11 to 35 s to show, on every watch
whose page did not have the other provider. Watches that had begun later showed it in 0.1 s. A node with many watches would have waited for its probe, for up to 50 minutes.

**Cause.** A holder added each later page that was read to a token's interest, and never took one out. So it went on sending notices about those pages when the watch no longer read them.
They led to nothing, the watcher stopped heeding them, and three of them used the token up.

**Fix.** A watch that no longer reads on changes its tokens, in the next lookup that a notice causes. A holder forgets the interest of a token that is replaced. That also keeps a new watch from inheriting the interest of an earlier one.

**Cost.** One lookup in vain. Holders that this lookup does not reach have no valid token until the next lookup or probe.

**Test.** `TestAWatchThatNoLongerReadsOnHearsAtOnceOfChangesToItsPage` in `internal/dht`.
