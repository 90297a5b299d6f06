# Gossip beside a crowd

`10000-many` had a p99 of 8 s at 32286acb. A count of its bytes then showed Sync and Synced at 15 kB/s at every node, from 40 s after the crowd came until the run ended, and 99% of the lists young all that time.
It looked like gossip that never dies down. All figures here are simulated, and each is from one run.

## The bytes are the crowd itself

Sixty peers that have only the package `membership`, and 10,000 IDs that are each given to one of them, show the same 15 kB/s. It ends after 170 s, when the lists have the crowd, and the lists are then of age again. An ID costs
each peer about 200 bytes, of which the announcement is two thirds. The scenario ends 160 s after the crowd comes, so it never saw the end.

The lists are young because the simulated peers have no link and are in their first ten minutes. Such a peer compares its list afresh when it grows by a sixteenth. Of the same sixty peers, 11 minutes old, one had a young list. Those pull the crowd at 2 to 7 kB/s, and take over five minutes.

I looked for a way to keep those lists of age, and did not build one. The first 74 IDs of the crowd, in a fortieth of the key space, are just what an honest partner's first pages bring to a peer whose 800 members are all Sybils. Counting only evenly spread
growth, or only so many members in one home, would have such a peer trust its island for longer.

The trace did show two other faults.

## Two pings for each ID

A holder pinged two silent neighbours for each member that came, to find the far side of a healed partition. Beside the crowd that was 10,000 pings a second in all, nearly none answered, from the very members who are flooded. They go ahead of repair and take room in the window.
Choosing the two also walked through the whole crowd. Those pings now have a budget, which only a crowd uses up.

| `10000-many`, seed 1 | Before, stopped after 140 of 180 s | With the budget |
|---|---|---|
| Pings a second, a minute after the crowd came | 9,900 | 590 |
| Members at their cap then | 22 | 10 |
| p99 of the target's lookups | 4,829 ms | 3,781 ms |
| p99 of the others | 3,210 ms | 3,278 ms |

So the 8 s had already fallen to about the bound, by changes that I did not trace.

## Honest members lapsed

No scenario was long enough or looked for this. Among 200 members, of whom 40 withhold, 10,000 IDs arrive in a thirty-second of the key space. The table counts entries for honest members in the 160 honest lists, in the worst of 19 minutes.

| | Renewals over 4 minutes late | Lapsed |
|---|---|---|
| Before | 1,979 | 439 |
| A lap of bounded length | 580 | 105 |
| And other news ahead of the crowd | 13 | 0 |

- **Pages go by position,** and a session for recent news lasts 3 s. So it never got past the crowd, and the members behind it waited until all of it had been pulled. By then their renewals were no longer recent, and came only by whole passes, which now took over 4 minutes.
  If a first page would end in a crowd, it now has those who stand apart, and then the renewals within it. Lists without a crowd are served as before.
- **All of a new crowd is recent,** for 5 to 15 minutes. A slice has 500 recent entries, so a lap took 21 turns, and news moves one step in a lap. A turn now takes as many slices as keep a lap to about six turns. The ordinary news of a full zone needs only one.

For one peer, the mean wait for a renewal or a join while it pulls the crowd is 78 s before, 77 s with only the laps, 21 s with only the order, and 16 s with both. Once it has the crowd, the laps take that from 38 to 20 s.

I did not limit how many IDs of one stretch a list takes, since a crowd could then keep out the honest members among it. Nor does the partner throttle a crowd's renewals, for the same reason.

## Both changes

| p99 in ms | Before | After |
|---|---|---|
| `10000-many`, the target | 4,829, in its first 140 s | 3,158 |
| `10000-many`, the others | 3,210, in its first 140 s | 2,379 |
| `eclipse-1k`, the target | 2,107 | 2,072 |
| `eclipse-1k`, the others | 816 | 879 |

`eclipse-1k` passes both times, with upkeep of 984 and 989 bytes a second. The run before is of 64b5a46d, and the one after also has a quarter of an hour of other commits.
`10000-many` meets its six bounds with no violation, and 1 of its 797 lookups fails.

## What is left

- I stopped `10000-many` 107 s after its measured time, after 28 minutes of processor time. It was still following up 4 keys, and 3 of 5 walks had left out an owner, as before these changes. The full run may yet fail for that.
- A member that joins or moves *within* a crowd waits its turn among the crowd's announcements, which can take minutes. It tells its neighbours itself.
- A crowd whose announcements have already been renewed competes with the honest renewals within it. IDs that are spread over a whole zone are no crowd, and get no such order. Neither was run.
