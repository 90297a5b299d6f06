# Over a thin uplink, half of a peer's first lookups take over 5 s (open)

**Found by** the simulator, in `thin-uplinks`, whose uplinks carry 100 kbit/s.

**How it shows.** The p99 is 7.6 s (e5f1662), and was 7.5 s at 8f6b9cd and 4.3 s at 558f06c. Of the peers' first lookups 51% take over 5 s, of their second 16%, and from their sixth on 0.1%.

**Cause.** The first window of 20 kB overflows such a link. Requests are lost, and the lookup goes into its last phase while the window shrinks. Which fix made that slower was not traced.

**A fix is left to try.** With a first window of 5 kB the p99 was 3.2 s, and that of `promise-1k` went from 623 to 638 ms. Nothing else was run with it, and it works against [the fix for nodes that have just started](x-woken-node-is-busy.md).

**Test.** `TestAPeersFirstLookupsOverAThinUplinkEndWithinFiveSeconds` in `lab/sim` is expected to fail. Nearly all of its lookups are first ones, and with that window it still failed on one seed of two.
