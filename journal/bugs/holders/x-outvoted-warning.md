# Two members who do not know who is missing outvote the one who does

This was the bug `outvoted-warning`.

**Found by** a model that tested the core, while it tried to break [the fix for newcomers](x-newcomers-forget-their-doubt.md).

**How it shows.** Eight members save a new key and an update in the evening. In the morning the founder is on, and knows that they are missing. Two more members come on, who do not know that.
Those two say "not found" for the new key, and all three give the version before the update as settled. Nobody lies.

| The two | Real runs that showed it | Control, which passes |
|---|---|---|
| Have been off since before the eight joined | 5 of 5, and 2 of 4 on a later build | They have met the eight |
| Come back at the same time with only their identities | 4 of 4 with round trips of 60 ms, and few without | They keep their disks |

**Cause.** `tally.inherited` takes the doubt of most of those who were heard, and a member that knows nothing counts as a vote against it. Only one that has never served or forgotten anything is left out.
Also, `noteReport` drops the warning of a member that is catching up, unless the listener is new. A founder that was alone catches up again when the first member comes, so that member can end its absence unwarned.
Either way one member ends without a doubt, and its word then settles records for all.

**Also seen, only in simulation.** Random joins, restarts and pauses on such a morning gave a wrong answer in 9 of 60 runs with the fix for newcomers in place. Three were traced.
In two, newcomers who repeated the warning came to be over three quarters of those heard, and `4*n > t.heard` then takes the one member who has counted for a liar.
In the third a newcomer was lost, since it had caught up before it listed the founder, and was one of the key's two replicas.

**Why the roll call did not cure it.** The two had no roll, or one of three members. A reader needs nobody's answer in a network that is too small to save, so they called nobody.

**Fix.** [A Pong now carries its member's roll](../../roll-call-witnesses.md). A node that has passed no call since its start goes by a larger roll if a voucher has it, or over a fifth of its list. The two then fail their calls.
A member that has never passed a call among 8 or more, and fails for that reason, also marks its records as outdated. Members who have passed one do not let it end their doubts.

**What is left.** If the one who knows is no voucher and at most a fifth of those who are on, it looks like a liar in a small club, which must not stop that club.

**Tests.** The three in `outvoted_warning_test.go`, which check the old version too. On real processes, `absences/warned` passed once with `--story=travellers`, and three times with `--story=emptied`, of which two had round trips of 60 ms.
