# The wait for missing members outlasted the longest lifetime

**Who found it.** An existing test, when the roll call was built.

**How it showed.** Nine of 20 members never came back, and the rest still timed out on absent keys after `max_lifetime`.

**Cause.** The wait began only when the missing had lapsed, and counted running time. A club that is on for four hours a day would have waited for twelve days. The disk had it in steps of ten minutes, so a node that ran for less at a time waited for ever.

**Fix.** The wait goes by the agreed date, and allows 48 minutes for the lapse. One absence or jump of the clock counts for at most half of it, and a node runs for two minutes before it ends one. So a laptop that was closed during a partition does not lower its roll as it opens.

**Cost.** Shifts that never overlap take each other off the roll after two days, and only the holders' doubts then keep them from denying each other's records. A node that is on once a month lowers its roll on the third occasion, unless the others' word lets it pass sooner.

**Tests.** `TestADoubtAboutMembersWhoNeverComeBackEndsWithTheLongestLifetime`, `TestAClubThatHasShrunkSavesAgainAfterTheLongestLifetimeThoughItIsMostlyOff` and `TestAWaitGoesByTheDateAndNoSingleAbsenceEndsIt`.
