# A running owner's library lapsed beside its lookups

**Who found it.** A model that checked histories on real processes. [after-a-fault.md](../../after-a-fault.md#beside-a-library-that-the-cap-cannot-carry) has that, and an earlier cure that failed.

**How it showed.** At the least cap, with three lookups a second, hundreds of 1,300 keys with a lifetime of 4 minutes expired. So did the owner's brief records.

**Cause.** There were three.

- Background work had a quarter of a full cap, whatever was about to expire. That was 4 kB a second for renewals, and the library needed nearly 8.
- The last 16 keys of each wave counted as "a few that are about to lapse", and went alone at ten times the cost. The next keys fell due meanwhile.
- A brief record was rushed only if at most 16 were due within a minute, and a library's keys counted too.

**Fix.** Background work has half of the cap while the backlog is behind. A rushed key goes in a lot unless under 20 s are left. A few records with less than that are rushed beside any number that have more.
The larger share alone cured two of the test's three cases, and left 22 gaps with 600 keys of 2 minutes. With all three there is no gap and no lapse on seven seeds. All that is simulated.

**Cost.** 13 to 20% of the owner's lookups are refused in those tests, since the cap cannot carry both. A library that needs over half of the cap still lapses.
An owner sends no lots while its lists are young. On real nodes that once lasted for 90 s after a restart, which the tests do not reproduce, and it has not been changed.

**Tests.** `TestALibraryOfShortLifetimesIsRenewedInTimeBesideLookups` and `TestAFewBriefRecordsStayLiveBesideALibraryThatTheCapCannotCarry`.
