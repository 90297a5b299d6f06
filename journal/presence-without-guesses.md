# Two guesses fewer about who is online

## Replayed heartbeats

A heartbeat that was 1 to 11 minutes off counted as online if most witnesses showed it, for the sake of owners with wrong clocks. Witnesses who all replay send the same packets. One of the two had to give way.
Such a heartbeat now leaves the owner unknown, which is wrong in neither case, and deletes a kind of testimony. Heartbeats are dated by the time that peers agree on, so few honest owners should be affected. That was not measured.

## The share that is silent

"Offline" needs under 35% of the members to be silent, since the owner may otherwise be with them. The share came from 16 witnesses and 32 polls. On real nodes, with 16 of 40 cut off, 5% of verdicts called a running owner offline, and with 12 of 40 stopped, 8% left a stopped one unknown.

| Option | Outcome |
|---|---|
| Lower the bound | It only trades one error for the other |
| Use all past polls | They are minutes old, and a partition is not |
| Each check pings every member | A page of 20 owners who have left would send 1,260 pings among 64 members |
| **One census for all checks of 10 s** | Chosen, for up to 64 members. It costs at most 63 pings, and begins only once a check has heard its witnesses and found no heartbeat. It adds a round trip to the first such verdict |

A census may be reused because witnesses deny an owner only 55 s after its last heartbeat, so any partition that matters is older than the census.
On the fake network, nine cases on both sides of the bound now give the same verdict whatever the polls say.

**What is left.** A larger network is still sampled. A reader whose sample of a partition of two fifths happens to show a quarter hears the same as one in a network of which a quarter has stopped, with the owner. Only asking every member tells them apart. That is in the limits, with `TestALargeNetworkIsJudgedByItsSample`.
