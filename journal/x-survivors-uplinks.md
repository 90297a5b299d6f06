# After half of a small network dies, repairs crowd out lookups (open)

**Found by** the tester who checked a record of requests against the promises, on real processes.

**How it showed.** Of 45 members at the default upload cap, with 40 new records each, 5% of pairs blocked and 1% loss, 22 were killed. For over a minute, 32% and 38% of the lookups of saved keys timed out or were refused. At 3bba735 two runs gave 0% and 27%. No answer was wrong.

**Cause.** By the tester's counts the survivors' uplinks are full. Owners offer their records again at 30 to 50 kB/s, and lookups that ask the dead again take 50. It has not been traced further, and no fix has been tried.

**Test.** `TestLookupsGetThroughWhileTheSurvivorsOfHalfANetworkRepairIt` is expected to fail.
