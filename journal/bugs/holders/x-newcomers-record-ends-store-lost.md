# A newcomer's record ended a founder's doubt about its lost store

**Found by** a model that tested the operator's tools, from the code.

**How it showed.** Only in a test. A founder whose clock was 5 minutes fast copied a new record from a newcomer, and then said "not found" of a key that its community held.

**Cause.** Any record dated before the loss counted as proof of the old community. Its owner chooses that date.

**Fix.** That rule is deleted. Comparing with a member that has had its records from somewhere still ends the doubt.

**Cost.** A small community whose returning members have all lost records too stays in doubt for longer, as in U6.

**Tests.** `TestANewcomersRecordDoesNotEndTheDoubtOfAFounderWhoseClockIsAhead`.
