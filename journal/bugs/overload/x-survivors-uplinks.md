# After half of a small network died, repairs crowded out lookups

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** Of 45 members at the default upload cap, with 40 new records each, 5% of pairs blocked and 1% loss, 22 were killed. For over a minute, 32% and 38% of the lookups of saved keys timed out or were refused. At 3bba735 two runs gave 0% and 27%. No answer was wrong.

**Cause.** Lookups went first only within a peer's own queue. At the cap, all of a peer's own requests ranked above its answers to others, which were left a quarter of the cap, and each answer was booked at three times its request, whatever its size.
So repeated offers and repair had the survivors say "busy" to each other's lookups. Those asked again, which took more of the cap, and the jam outlasted its cause. Every fourth lookup also waited until all background requests had left.

**Fix.** Renewals and repair are *background work*, and get what lookups leave, at both ends.

- A peer's own background work is sure of a quarter of the cap. Beyond that it steps out of the line whenever anything else wants the uplink, and then holds nothing up.
- Others' background requests are turned away before their lookups are, but for an eighth of the cap.
- Answers are sure of half of the cap, which is about their part of what a lookup costs, and are booked at their real size.

The tester's script now has none of 900 lookups fail, in one run. Simulated, with 45 members of whom 22 die:

| | Lookups that failed, before | After |
|---|---|---|
| As above, 15 lookups a second | 272 of 1,800 | 0 |
| 300 records each, 25 a second | 1,196 of 2,250 | 0 |
| A cap of 40 kB/s (44 members) | 664 of 900 | 45 |
| Only 17 of 47 are left | 433 of 900 | 339 |

Without the second rule, the second row had 189 failures in 1,500. With only the first, the third row had 576. The last row is mostly [the wait until silence counts](r13-overload-on-real-nodes.md).

**Tests.** `TestLookupsGetThroughWhileTheSurvivorsOfHalfANetworkRepairIt` in `internal/dht`, and those of `uplink_test.go` in `internal/dht/rpc`.

**Cost.** Repair is slower while caps are full: in the second row it had done nine tenths of its work after 50 s, and now two thirds after 90 s. A flood can hold a peer's renewals to a quarter of its cap, where they had half, and its own calls to under half.

**Since then.** Others' background requests could still take all of the answers' half that lookups left, ahead of the peer's own lookups. They now have only their eighth at that rank (`TestTheBackgroundWorkOfOthersLeavesRoomForOurOwnLookups`, which failed before).
In each of eight soak seeds at the least cap, with restarts and thousands of records, 1 to 12 more lookups in 100 then succeeded. A hand-over under load takes about a quarter longer.
