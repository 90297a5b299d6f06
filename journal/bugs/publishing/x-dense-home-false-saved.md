# In a replica set of over 40 members, a record was called saved without the closest

**Found by** a model that read the rule for "saved". It has been shown in a test, and not on real processes.

**How it showed.** A replica set had about 54 members, and the closest 14 answered 1.5 s late. The owner called its record saved on receipts from the 15th to the 22nd.
The promise is of 8 among the closest 20 that can be reached.

**Cause.** More than 40 members is more than chance explains, so `passedOver` took the excess for an attacker's and scaled the count of the passed over down to a set of 24.
It counted 30 closer members who had been asked only once as 6. But density does not show which members are placed, and the promise counts a reachable member whoever runs it.

**Fix.** The discount is deleted, with the exception for refusals that it needed. A dense set is judged like any other. A crowd that stays silent through all its tries still does not stop a publish.

**Test.** `TestSlowMembersOfADenseHomeAreNotPassedOver` in `publish` failed before, on each of its five seeds. One case in `quorum` had pinned the discount, and now expects 30 where it expected 6.

**Cost.** A publish waits for the silent of a dense set. `quorums/dense.toml` has ten sets of about 60, whose placed IDs stall. All 30 publishes there were saved before and after,
with a median of 782 and 741 ms, and the slowest took 1,819 and 2,185 ms (simulated, one seed).
