# Capacity: no gap between an ordinary home and a proved crowd

All figures are simulated unless they say otherwise. [The design](../docs/design/crowds.md) has the rule and its bounds.

## The problem

`beside-a-crowd` has 900 peers and 500 placed IDs, 100 at each of five keys. At 29c9538 only 83.0% of its lookups were right, with 46 `lost` and 12 `unfair`.

I grouped the failures by key, and counted who stood in each key's home. All 14 keys with the most failures had 16 to 23 honest members and 84 to 109 liars. The two most popular keys accounted for four fifths of the failures. Keys with only three owners failed too.

Such a home has about 3.5 placed IDs in each cell. The proof of a crowd needs 7 in 0.8 of a cell, so it seldom passed, and the liars' 80% of the vote took every place but the first provider's. Three more faults lay behind that one:

- A holder marked a copy as tended whether or not its home was crowded at that moment, and never looked at it again.
- Records went to the salted homes 20 at a time and all at once, so the seniors' order was lost there.
- Anyone could store records at a key's salted homes beforehand, and so be its seniors once a crowd sent readers there.

## Options

| Option | What came of it |
|---|---|
| Lower the threshold of the proof | On paper. A proved crowd also excuses home 0 from settling, and chance takes one home in twenty beyond 32. After a disaster those keys would depend on salted homes that may not have been written. |
| Widen a home with its density | On paper. 10,000 IDs at 4 to a cell cover 2,500 cells, and the home would have to be wider than that. |
| Go elsewhere whenever a vote is split | On paper. Liars can tell holders the truth and lie only to readers, so nobody would have written the other homes. |
| Share the page in proportion to votes | On paper. [It lost before](pages.md#at-a-reader), and a camp of 16 honest voters in 100 gets three places of the ten that it is owed. |
| Three seats in place of an order | Not built. It gives up the promise of ten seniors, and seats are inherited by a vote that a dense home loses just the same. |
| Always salt keys with many owners | On paper. It takes five times the room for all of their records. |
| **A capacity that falls with the population** | Built, in c437e7f. |

The capacity separates two questions that the proof had answered together. Who may vote depends on the density and on the number of owners, and a wrong answer costs only time. Whether home 0 can be asked in full is still left to the proof.

At a moderate density only the holders know how many owners there are, so they do the copying, and an ordinary publish is unchanged.

## What each change gained

The first row is several changes together: the capacity, the elders' vote, copying in order, and the check of a salted home's order. The mutants take two of them out again.

| Change | Before | After |
|---|---|---|
| c437e7f, on `beside-a-crowd` with seed 72 | 83.0%, 58 violations | 99.93%, none |
| The capacity, by the mutant `no-capacity` on `dense-home` | 58.9% | at least 99% |
| The order from home 0, by the mutant `no-origin` | 9.6% | at least 99% |
| Asking 48 of a proved crowd and not 128, and trying salted homes until one is ample | 251 packets a lookup, 22.3 kB/s of repair | 174, and 19.4 kB/s |
| 10 voters are enough for a rival's seniors (71aa258), by the model of a home filled to 32 | 10.2% of keys lose seniors | 4.4% |
| Making do when a salted home is slow (ebdcfe7), in its test | a time-out | the page |
| Allowing for unasked members only in packed cells (df3faf1), on `eclipse-1k` with seed 1 | 62 publishes not saved; 39 at 29c9538 | 0 |
| Trusting no dense salted home with a long page (b96d90c), on `200-sprawl` | 77%, and an `unfair` | 100%, and none |

## What it costs

`promise-1k` at ddc3143, with the rule and with the mutant that removes it:

| | p50 | p99 | Packets a lookup | Bytes a lookup | Repair, B/s |
|---|---|---|---|---|---|
| Without | 328 ms | 622 ms | 50 | 12,911 | 268 |
| With | 330 ms | 645 ms | 50 | 12,912 | 270 |
| Without, and `popular_providers = 200` at half the load | 343 ms | 752 ms | 53 | 17,861 | 271 |
| With, and the same | 345 ms | 758 ms | 53 | 17,856 | 386 |

The last row's repair is the first copying of the popular keys whose homes chance has taken beyond 30, which is one in ten. That run also had two time-outs of 8 s at newcomers, in home 0 itself.

Under attack it is dear. In `beside-a-crowd` about a quarter of all homes are dense, so many keys climb several levels, and repair takes 17 to 19 kB/s a peer against 6.7 before. A publish there can take 45 s.

## Results

The machine was shared, so the runs are spread over the commits from 2651bd2 to b96d90c, and each was made once.

| Scenario | Size | Result |
|---|---|---|
| `beside-a-crowd`, seeds 72, 1 and 2 | full | 99.88%, 100% and 99.98%; p99 at most 2.9 s; no violation |
| `eclipse-tight`, `eclipse-region` and `eclipse-adaptive`, seeds 17, 1 and 2 | `scale = 0.04`: 2,000 peers, 400 IDs | All nine meet their bounds |
| `eclipse-1k`, seed 17 | full | It meets its bounds |
| `eclipse-1k`, seed 2 | full | The target has 100%. Other keys have 99.88% where 99.9% is asked, since two newcomers timed out |
| `eclipse-1k`, seed 1 | full | The target has 100%. Upkeep is 1,669 B/s where 1,500 is asked; it was 2,513 at 29c9538. Other keys have 99.88%: a newcomer timed out, and the simulator had left a record unpublished, which 1b4a35e mends |
| `make crowds`, seed 1 | 800 peers; 1,200 with NATs; 2,000 for `sprawl` | 31 of 34 runs pass |
| `crowds` with 60 IDs and 60 providers, which has readers in other zones | 12,000 peers | 99.4% for the target, and 100% for its neighbours |

The three runs that fail are `80-shade` (100% right, and one `unfair`), `10000-spam` (98.7% for the target, and a p99 of 7.4 s for its neighbours) and `10000-nats` (99.2% and 5.3 s for the neighbours).

A publish into 300 IDs that refuse, among 40 real processes, ended as findable in 4 to 6 s for 8 owners of 8 (ddc3143). At 29c9538 it failed after 60 s.

## What honest networks showed

The sweeps all had an attacker. Runs without one found three costs of the rule, since chance takes one home in ten beyond 30 members, and a lagging estimate of the size takes many more.

- **Old versions from salted homes.** In the audit's `rush`, on real and overloaded processes, two lookups returned a version that had been replaced minutes before. An update goes to home 0 alone, and once the salted homes had the vote,
  home 0's silence held nothing up. A test shows the same in simulation, with 3 of 20 records old. Since b20df5b, 6 members of home 0 must have nothing newer.
- **Members who were catching up passed for a crowd that will not sign.** `bad-night` at 300 nodes saved 99.29% of its publishes, against 100% at 29c9538. Since b20df5b a home must have over 40 members, or 24 without the refusers, and it saves 99.98%.
  So a publish into 12 to 20 placed IDs that refuse often takes its whole minute again. It is not saved either way.
- **Needless copies.** In `rush`, where 84 to 138 members join quickly, 30 to 45% of all held copies were at salted homes. That is not cured. In so small a network the salted homes are mostly the same members again.

## What still fails

- **IDs that stay just under the limit** (`shade`) keep the seniors off few pages, but take the lottery's places, which shows as `unfair`. It is [the divided home](#histories-that-look-alike) again, at the salted homes.
- **10,000 decoys** each store ten records on the key's holders, which is 2.4 million Stores for each key that they bury. Lookups then take over 5 s too often if spam or NATs come on top. I did not trace how much of that is the holders' overload.
- **Some 3,500 IDs over nearly all the salted homes** win the vote on all but the first provider. That is by arithmetic, and needs too large a network to have been run.
- **A key that 200 providers publish within 10 seconds, among decoys.** With a crowd that was there before them, 0 to 29% of the target's lookups had every senior. Seven publishes begin in the 170 ms before the first decoy is stored, and the checker owes all seven their places. With only 3 placed IDs the neighbours had 84%, so the race is there without any density. But a salted home has one holder's order, where a reader of home 0 takes the median, which makes it worse. The sweep has the early crowd only with one provider.

## Histories that look alike

Four expected failures became tests of the safer outcome. In each, the home is no denser than most, so the key is kept nowhere else and there is nobody else to ask.

| What the peer sees | One history | The other | What it does |
|---|---|---|---|
| 13 holders give one order, and 11 another | The 11 lie | The 13 lie | It goes by the 13 |
| 19 holders were catching up when an owner stored with them, and 5 say that another came first | The 5 kept their disks | The key was just born, and the 5 lie | It goes by the 5 |
| 6 holders return with ten owners who they say came first | A partition | They kept silent on purpose | It keeps the order that it saw |
| 10 members list one set of owners, and 14 another | The 10 are honest, and owed ten places | They lie, and are allowed three | It seats both sides' seniors |

Two more are about publishing. A crowd that refuses may have 13 honest members with full disks in it. A silent crowd that is too large to ask in 10 s may have 13 reachable members among the unasked. Both end as findable, and not as saved.

## Wrong guesses

- I kept the holders' wait of ten seconds before they copy a fresh record. A decoy is dated an hour back, so it went to the salted homes ahead of the honest records that it had followed.
- I blamed that wait for the failures with an early crowd. Removing it changed little, and the race above was the cause.
- The first sweep ran for less time than a crowd is junior, so only the elders ever voted. The `old` runs were added for that.
- I ended a publish into a proved crowd after 3 s. That showed that the neighbours of a tight pack had only ever been saved by a retry whose proof happened to miss the pack.
- The mutant `no-origin` survived at first, because chance had made its one key's home dense, and the key was copied before anyone could squat.

## Later changes

**The search begins as soon as a dense home is split** (f9205e5b). Under mixed attacks, about 1 to 2% of readings go on to salted homes, and they are most of the slowest. Each row is one simulated run of 8,000 peers, with about 100 such readings.

| | Their median, ms | The p99 of all, ms |
|---|---|---|
| The search begins when home 0 has ended | 1,035 | 1,092 |
| **It begins when two sides have shown** | **862** | **1,047** |
| And salted homes get no follow-ups about owners that they have not listed | 827 | 1,040 |
| And follow-ups begin during the search | 871 | 1,045 |

The last two gain no more than the noise, and were dropped.

**A small network gets an allowance of 8** (9cc42219). Among 50 members a home is half of the key space, and one network in eight is split 31 to 19 or worse. Half of its keys are then dense at once, and so are half of their salted homes.
One run of `make bench` held 5,142 records a node in place of 835. That this was the cause is by arithmetic, and the benchmark was not run again. The price is that an attacker can fill such a home to 40, and not 32, before readers go further.

**The sweep at f9205e5b,** on seed 1, passed 27 of the 32 runs that were made. `10000-spam` and `10000-nats` were not among them, and both passed at 92c0386.

- `80-shade` fails as before. Its liars are about two fifths of each salted home, which an honest minority can be too. Writing one level more would only move the limit, at five times the cost.
- The three runs of `old-nats-spam` have 96.9 to 98.8%, and `10000-many` has two `lost`. They passed in the earlier sweep, which was spread over older commits. I have not traced them, nor found the commit at which they began to fail.

`beside-a-crowd` met its bounds on seeds 72, 1 and 2 at e2229bb8. At f9205e5b `eclipse-1k` met them on seeds 17 and 1. On seed 2, two newcomers expect 1,395 members where there are 1,250, and take a thin home for one of Sybils.
