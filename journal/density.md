# Repair at the density of a billion records

## The problem

A billion records, among 2 million devices of which a quarter serve, are 2,000 for each member and 48,000 in each home. The aim was that repair stays within 1,500 B/s there. Nothing had been run at that density under churn.

[scenarios/density.toml](../scenarios/density.toml) has 2,000 peers, of which 400 are honest members and 400 are Sybils. A holder keeps a little more than its homes need, so it has about 58,000 copies. All figures here are simulated.

**The first run measured 12,920 B/s,** over five minutes. By arithmetic, filling the newcomers should cost about 750.

## Where the bytes went

I counted the bytes of each kind of message with `scale=0.2`, and how far each holder's radius moved. These are minutes 10 to 12 of one seed, in which no newcomer was being filled.

| B/s from each member | Before | After |
|---|---|---|
| Handing strays over | 6,200 | 6 |
| Pulls and their replies | 1,790 | 165 |
| Comparisons | 925 | 395 |
| Pings | 0 | 21 |
| Audits, and polls about order | 350 | 320 |
| All repair | 9,278 | 910 |
| Copies a second by which the radius grew | 224 | 0 |

A holder's radius reaches as far as it is among the 24 closest members who are not silent, and one missed request made a member silent. Half of the members were Sybils who ignore one request in five.
So the radius swung out and back all the time, by a whole store in every four minutes. Each new swing outwards pulled thousands of copies, and each swing back made them strays, which are offered to 8 members. The Sybils among those asked for every copy, and again at each recheck.
With 900 copies at each holder, the same had passed for the ordinary price of Sybils.

## What was changed

These three were measured only together.

1. **A member that misses a request is pinged twice** before its keys are taken over. That delays a real take-over by at most two patiences. It also ends the five sessions that each false silence used to prompt, which took the sessions of a member from 0.7 a second to 0.2.
2. **A radius shrinks only when it can lose a quarter.** Real churn moves it too, and a liar can stay silent through three requests as easily as through one. After such a fall it follows closely for five minutes, so it ends where it should when a network has doubled or mended.
3. **A recheck covers 1,024 strays,** and the next one goes on from there. A small store is rechecked as before.

## The long run

It had been planned for three hours. On a machine that was shared with other runs it got through 100 measured minutes in 80, using two core-hours and 12 GiB, and was then stopped. [results.md](results-protocol-3.md#the-density-of-a-billion-records) has the figures. Nothing was lost.

**Repair is still 1,852 B/s,** and went from 1,450 to 2,080 between the fourth ten minutes and the seventh. At a fifth of the size, minutes 10 to 50 were made up so:

| What | B/s | What could be done |
|---|---|---|
| Filling newcomers and wider radii, 4 copies a second | 950 | Little. A copy takes about 220 bytes, of which 167 are the record |
| Finding the renewals that missed the holders beyond a home, 0.15 a second | 650 | That is over 4 kB each, since each is found by three levels of fingerprints, and half of all descents find what only the neighbour lacks. A Pull for the last two minutes' versions, or renewals that go to all 28 holders, should save about 450 |
| Owners' audits | 230, and rising | A block with an update is visited every 10 s for a day. Once the update has spread, far less would do |
| Handing over | 180 | |
| Polls about order | 125 | The small run overstates them, since it has as many popular keys |

None of those was tried.

**Success misses because of six newcomers.** Of 541, they were given 8 contacts of which none was both honest and reachable, as is to be expected where half of the members lie. They had 343 of the 347 time-outs.
Of all other peers' 238,841 lookups, 12 failed or took over 1.5 s. No protocol helps such a newcomer, but a link with more contacts would. The scenario was left as it is.

## Beginning where the neighbour ended

When a session finds a copy that only the asker has, its Pull shows that to the neighbour, which used to go down the whole tree of fingerprints again. It now pulls that one span, and makes a whole session only if that brings several copies.
With `scale=0.2` and `duration=25m`, on one seed, repair went from 2,060 B/s at f2a0b05f to **1,858.** That run also had the smaller savings in [a join's requests](audit-quiet.md#what-a-join-costs). If the full size gains the same tenth, it has about 1,670, and still misses.

In small stores the same change slowed the spreading of a flood, from 325 records in a minute to 184, and a test caught that. It is used only above 1 MiB, where the tree is deep enough to matter.

## A test that had passed by luck

`TestOneLiarDoesNotUseUpTheTimeThatABusyHolderIsWaitedFor` then failed: 30 s after a partition, homes still denied records that only the returning holder had. With the first two changes turned off it failed on 5 seeds of 8 too. The test is unchanged.

| Code | Seeds with false not-founds |
|---|---|
| Without the first two changes | 5 of 8 |
| With them | 6 of 8 |
| A member that answers again has two of the silent pinged, ahead of repair. Before, they got sessions, which waited behind the other side's pulls for up to 30 s | 1 of 8 |
| The same, and the radius follows closely after a large fall | 1 of 8 |
| Also, a sounding lists scattered copies and not one stretch. It only moved the failure to another seed, and was dropped | 1 of 8 |
| In its place, a holder with a full cap and unacknowledged strays sounds every 2 s and not every 10 | **0 of 16** |

## The lab

- Simulated holders had a quota of 25 MiB, where real ones have 372. At this density they counted as nearly full, and made a second session after each first. The scenario sets `full_size_stores`.
- A session went through the whole store about eight times. It now skips runs that lie outside either radius, and stops counting once it knows enough. With the larger quota, that took the simulator from about 12 core-seconds for each second to 2. The steady radius took it to about 0.6.
- Real holders of so many copies keep them in a vault. The simulated ones have them in memory, since a simulated disk for each would double the run's size.
- With `setup` alone, no first record would have been renewed within three hours. `joins` spreads them over 11 hours. About 4% are then overdue at the start, and are renewed in the warm-up.
