# A quarter of the members could vote a peer to a false address, and hold up its publishes

**Found by** tracing why publishes had a p99 of 5 to 10 s under the lab's `freeze`, in simulation.

**How it showed.** Among 1,000 peers there were 210 changes of address in eight minutes, to a Sybil's and back, and a peer could publish that. Other publishes waited up to 10 s before they signed.

**Cause.** There were two. A poll's reply still voted up to a minute late. Liars held theirs back, and cast them in a row once the honest had answered and the budget for polls was spent.
And a publish waits while the last reply has named another address. After one liar's reply a quiet peer heard nothing more until its next poll.

**Fix.** A poll that has been counted as silent has no second vote against the address that stands. A publish that waits has a member pinged, once in each patience.

**Tests.** `TestLiarsCannotMoveUsBySavingUpTheirVotes` in `nat`, and `TestOneLiarWhoNamesAnotherAddressDoesNotHoldUpAPublish` in `internal/dht`.
In [that run](../overload/r14-unfinished-runs.md#the-commands) there is now one change, a Sybil's, and the p99 of publishes is 1.3 s.

**Cost.** A peer that really moves while most replies are late learns its address 30 s after the last that named the old one, and no sooner.
