# Cheaper joins and upkeep

**Problem.** A newcomer among 2 million needed 98 s and 10 CPU-seconds for its lists. Where a quarter of the homes serve, each sent 2,729 B/s for upkeep and met 404 new addresses a minute.
The aims were 25 s and 5 CPU-seconds, 1,000 B/s in `promise-50k`, and 1,500 B/s and 250 addresses in `as-deployed`. The first two are met, and the last three were **missed** when they were measured. [results.md](results-protocol-3.md#upkeep-and-joins) has the figures.

I counted traffic by kind of message and kind of asker, with a temporary hook where datagrams are sealed. All figures for upkeep are simulated. A run at full size takes 15 to 30 minutes, so the changes were not run there one by one.

## Joins

The lists are 2.3 MB, or 2,150 datagrams, and the pace was fixed at 25 a second. That is 86 of the 98 s. The CPU time was mostly the puzzle, [which has become cheaper](puzzle.md).

| Option | Verdict |
|---|---|
| Several datagrams for one request, to a proven address | Not built. It would save the newcomer 0.9 MB of upload, and needs another rule against amplification and its own recovery from loss |
| A higher pace for all | Not built. Small networks gain nothing, and a crowd would press harder on the members |
| **A pace and a number of partners that follow the expected length** | Built. Lists of up to 3,000 behave as before |

Partners also get smaller slices and shorter turns, since a pass lasts as long as its slowest, and the column's first pass overlaps the zone's later ones.
In virtual time, with round trips of up to 400 ms, a fifth of liars, a tenth gone and the default upload cap, the lists take 27 s. On loopback with no cap and no liars they take 19.

### Pages without padding

Each request for a page was padded to a third of its reply. After a session's first page the asker has the partner's pass, which proves its address, so the later requests now go without padding, as Pulls do.
A simulated newcomer among 2.2 million then sends 45 bytes for each member that it lists, where it sent 77, and has its lists after 25.7 s and not 27.4. The replies are unchanged, at about 157 bytes a member.

This was meant for `doubling`, whose upkeep is mostly lists: 4,000 newcomers fetch 9,000 members each, and 4,000 members fetch the newcomers. By arithmetic those 52 million announcements alone were 2,000 of the 3,000 B/s that it allows, and this saves about 250.
**That is not measured.** The run was at its fourth minute of 14 after 27 minutes of processor time, and was stopped. In its third minute, lists were 13,700 of 15,700 B/s, and repair 470.

## Polls

A peer should poll once in 6 s. It sent 0.7 to 0.9 Pings a second, each to a new address.

| Cause | A second, before | After | Change |
|---|---|---|---|
| Routine | 0.17 | 0.17 | |
| After a silent poll | 0.28 | 0.12 | A lone silence causes one more poll, and only the second in a row causes two |
| Replacing the median round trip | 0.25 | 0.08 | The quicker half of every lookup's replies come first, which passed for a drift. It is now judged a patience later |

The two columns are from small runs of `as-deployed` and of `world`. Later, a run of polls also came to stop once it confirms the median. At full size a member of `as-deployed` now sends 0.32 Pings a second.

## Gossip

| Change | What it gains by itself |
|---|---|
| One partner for a lap of a list, and not for a slice | By arithmetic, 3 to 5 times fewer addresses for gossip. Each member is still compared with as many partners |
| A short column gets a turn every 12 s | By arithmetic, 145 B/s among 50,000. It had had five times as many laps as the zone |
| A client keeps an eighth of its zone | Members send settled clients 135 B/s. Among 1,600 members it was 241, which scales to about 800 for a zone of 5,250 |
| Whole comparisons send renewals, and no outdated versions (26ee5fdf) | Gossip went from 782 to 629 B/s in `promise-50k` at an eighth, which is one zone of the same size, after nine minutes |

The last came after the runs at full size. It should take them to about 1,030 and 1,450 B/s, and that is yet to be measured. A test that counted announcements showed the second half of it: a partner who was behind sent its older version whole, since the filter had only the newer.

**What a client's shorter list costs.** With four zones, a fifth more of its lookups need listers. In `as-deployed` at its peak load that is about 90 B/s more for each member, and about 4 kB for the mean lookup, by arithmetic. With two zones it would eat half the gain, so it begins at four.

**Slower gossip for clients** was my first idea, and arithmetic ruled it out. News costs the same bytes however late it is fetched. With half of the partners lying, a lap of 100 s would let 4% of live members lapse at each client.

## What is left

| B/s from each member, at fa75d33e | `promise-50k` | `as-deployed` |
|---|---|---|
| Requests for gossip | 279 | 251 |
| News for members, and for clients | 325 | 213 and 135 |
| Lists for peers in their first five minutes | 106 | 216 |
| Heartbeats | 145 | 99 |
| Polls | 69 | 88 |
| Repair | 196 | 495 |
| All upkeep | 1,183 | 1,579 |

Heartbeats were 70 B/s before a peer had 16 witnesses. The news itself has a floor of about 230 B/s in `promise-50k`. A request is padded to a third of a full reply, so a smaller filter would gain nothing.

**250 addresses cannot be had by upkeep alone.** In `as-deployed` a member exchanges about 290 requests a minute for lookups and for who is online, nearly all with strangers. It meets 330 new addresses.
