# T8: offers for once lost their lifetime to a slow clock or a partition

**Found by** a model that tested owners on real processes.

**How it showed.** A start with a clock 9 minutes slow ended a saved offer of 10 minutes after one. A list for once expired unsaved while its node was cut off with one other member.

**Cause.** Any end that was over a lifetime away by the local clock was taken for the work of a fast clock. One other member's receipt began a list's lifetime.

**Fix.** An offer is shortened only if the peers' clocks call for that too. A lifetime begins when the version is findable or saved.

**Cost.** A list for once that only a few members hold can be found there for longer than its lifetime in all.

**Tests.** `TestASlowClockDoesNotShortenASavedOfferForOnce` and `TestAListForOnceDoesNotSpendItsLifetimeInAPartition`.
