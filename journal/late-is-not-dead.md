# Late is not dead

Among [50,000 real nodes](gauntlet.md#the-wrong-answers), overload gave 24 stale answers and some false not-founds. The suspect was `giveUp`, which settles a lookup at its deadline.
It was one way of several. All figures here are simulated, from one run each, except in the last section.

## Reproducing it

The simulator's `throttle` fills a peer's own socket, which that peer notices at once. On the real machines packets were late before they reached a socket, which it does not.
So these runs used a temporary change to `send` in `lab/sim/link.go` that delays or drops packets from one moment on, zones of a fifth of the size, and no follow-ups after a miss.
27% of the peers were Sybils that `withhold`, so every wrongly settled lookup shows as a not-found. The first column had 6,000 peers and follow-ups, and two of its runs were cut short. The others had 4,500.
`go test ./internal/dht/lookup -run 'SuddenlyLate|BeforeAStall|QuorumOfSybilsDoesNot'` has the same histories in small. They fail at f2a0b05f.

| False not-founds | f2a0b05f | Causes 1, 3 and 4 mended | Cause 2 as well | d89b7477 |
|---|---|---|---|---|
| Honest peers answer each other 4 s late | 2,919 of 5,244 | 37 of 1,768 | 7 of 1,768 | **1 of 3,594** |
| Their queues grow for some seconds and then drain, and the Sybils' do not | 1,449 of 4,341 | 10 of 1,768 | 1 of 1,768 | **1 of 1,806** |
| Everyone's queues do | 1 of 9,097 | 0 of 3,226 | | |

Shortly before 9a7bc7d6 there was none among 1,768 lookups in each of three more cases: 12 s late, evenly 0 to 8 s late, and a loss of 70% each way. Their success was 14%, 80% and 99.8%.
At 4 s late, 35% succeed, as 38% did before. So it is the wrong answers that have become time-outs.

## The causes

1. **Late listers vouched for members who had had no time.** A list that came after 4 s showed that "others answer". Its members were asked only then, and got a second. At the deadline they might not have been asked at all.
   A control now counts only once the members in its list have had longer than it took. Likewise, listers who answered before a stall no longer vouch for the silence after it.
2. **A run of polls pushed out the gauge's history.** Silent polls then counted as deaths after 3 s, where they should take 25. Remeasuring ignored the bound on a burst, and chance often lifted that bound where Sybils are 27%. Nobody had suspected this. One line of state for each wrong lookup showed it at once.
3. **The bars were set for Sybils who are a fifth of the members.** Behind NATs they are 27%, and passed "30 of 100" often. The margin is now four standard deviations above 27%, and less where the sample is most of the network.
4. **Sybils name only each other, and those all answer.** So "two thirds of all who were asked" and "19 replicas" were met with no honest list at all. Most of the controls and of a home's worth of members must now have answered too.

## What is left

Both remaining errors were in another zone, with 38 and 40% of the controls answering. Late replies had restored the polls, so the bar had eased. A reader draws such controls again and again from the few dozen that it knows in that zone, and probably that many of those were Sybils.
The bar must ease, or Sybils who answer polls and nothing else could hide a last survivor for ever. Counting each control once, or noticing that nearly all named members answer while most controls do not, might cure it. Neither was built.

## What it costs

The scenarios were cut down, so they weigh the first half minute after their accidents far more than the whole ones do.

| | f2a0b05f | After |
|---|---|---|
| `mass-failure`, its first minute: success, p99 | 100%, 3.8 s | 100%, 4.0 s |
| `peak-failure`, its first 30 s: success, p99, packets | 99.98%, 3.4 s, 85 | 100%, 3.1 s, 97 |
| `last-signer`, its first 50 s: the targets' success and p99 | 100%, 5.6 s | 100%, 5.7 s |
| The same with 1,500 peers, of which it kills about 40%, for 70 s | 98.5%, with 4 not-founds | **82.7%**, with 1 |
| `thin-uplinks` with 300 peers, three seeds: p99, s | 2.8, 2.6, 2.6 | 3.8, 2.6, 2.7 |

The fourth row is the trade. Where 30 to 45% answer, a lookup used to settle, and now times out until the silent have had 25 s. The first two rows are from before 81b0e1dc.

**What failed.** The first rules doubled the p99 on thin uplinks, which drop most controls, so a reader's own list now counts without them. They also took polls from a storm a minute earlier for a sign of overload.
And a slow survivor was given up early if some other request booked its fifth miss during the lookup. That fault was older, but became twice as frequent: 16 of 60 shifted starts of its test failed. Two now do, both by timing out.

## Groups of caches

The three quick stale answers were all for two of the eight most popular keys, so they probably came from caches. Honest caches lack a page while their group is new or their fills fail, and liars never do.

Twelve with a page and six without may be twelve liars, or six liars who only say that they lack it. One group cannot tell which.

| Option | Verdict |
|---|---|
| A second group if the page is empty (adfb88cf) | Replaced. One decoy or old version skips it |
| Go home | The holders of a hot key cannot bear it |
| A cache that is filling shows what it has so far | Not built. It would help only those that have begun to fill |
| **Add up the lead of those with the page, over groups** | Kept. [The chance of an error](rules/caches.md#groups-that-are-not-filled) is 2 to 8 in a million |

With a lead that never fell below zero, a reader who tried 16 cold groups was misled once in 10,000 times. A debt of 5 brings that down as far as one of 16 does.

**The first version made a storm.** With a flash crowd 4 s after a cold start, among 20,000 peers, readers hopped from group to group, and half timed out. f2a0b05f recovered there, with 99.2% success but 39 false not-founds.
A reader now waits a second in its first doubtful group during a rush, and confirms by groups that are open already. That run was not repeated. Among 6,000 peers the same start also collapses f2a0b05f, to 28% success.

| | f2a0b05f | After |
|---|---|---|
| `hot-key` among 20,000, the crowd's first 12 s: the target's p50, p99 and packets | 524 ms, 2.6 s, 106 | 522 ms, 2.4 s, 107 |
| Its other keys, which start cold: success and p99 | 99.99%, 2.6 s | 99.95%, **4.7 s** |
| `starved` among 12,000, for 22 s, where all Sybils say that they lack the page: p50, p99 and packets | 671 ms, 3.2 s, 247 | 1,129 ms, **4.9 s**, 339 |

The first two rows are from just before 23ddd5a7, and the last is of d89b7477. A lower bar for the sum did nothing for its p99. Not lingering in a bad group, and not drawing one twice, took it from 5.6 s to 4.9.

## Packets

A list now gives each ID one address, and nobody is asked at an address where another ID has answered. Neither can cost an honest name. With all the rules above, `promise-50k` with a third behind NATs went from 88.9 packets to 87.4, and from a p99 of 662 ms to 666.
The two were not measured apart. As [shortcuts.md](shortcuts.md#what-is-left) says, a forger who names different IDs would lose nothing by the first, so some of the gain is only against the lab's forger.

## The other false not-founds

These are inferred from the real history, which has no steps.

| Reader | What the history shows | Likely cause |
|---|---|---|
| 35326, 14583 and 5698 | 8 to 9.6 s, in the last steps of load | The first cause above |
| 25331 | The most popular key, 5.3 s, in the last step | A cold group |
| 6568 | The 33rd most popular, 3.1 s and only 39 packets, in the last step | Overload. The history does not say which way |
| 34403 and 37900 | 1.1 and 1.4 s with a whole last phase, 38 s into the partition | No honest holder on the reader's side. By calculation that is so for 0.1 to 1% of the small side's homes. Not mended |
| 61698 | The most popular key, 34 s after it had joined. Its lookups took twice the usual packets or more for five minutes | A newcomer with poor lists |
| 31096 | Its first lookup, in calm, on a machine that had lost half of its time to its host. Its next two needed a last phase | Probably only Sybils gave lists in time, which is the fourth cause |

`soak-10257` is like the partition's: its reader had no path to another honest peer. It passes, and nothing was changed for it.
