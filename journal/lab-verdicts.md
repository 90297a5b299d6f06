# Three things that the lab did not see: burial, storms and the puzzle

Figures are simulated unless they say real. All are for the node of 4aabb97.

## Burial
**The problem.** With 100 lookups a second for its target, `spam` failed 5,098 of 5,917 of them and showed no violation. Any record
counted as found, so a page of attackers' records drew no follow-ups, and a full page was never a miss.

**The choice.** Only honest owners' records count now. The hard part is that a real provider who comes after the attackers may rightly
lie beyond the page, and attackers make no calls, so the history does not say when they came.

- Owing the page to every honest provider would demand something that no node can do, since it cannot tell who is honest.
- Having attackers report when they stored a record would miss those who only answer with records, and never store them.
- We take a provider to be there first unless a lookup had already returned an attacker's record for the key. It needs nothing new in
  the history, and errs on the strict side.

The same run now makes 12 follow-ups and has 1 `lost`. One consequence is deliberate: where more than 20 real providers were there first,
a single attacker on the first page fails the lookup. A node that gives later owners a share of a full first page cannot pass that.

## Storms
**The problem.** When failure breeds requests, a run can take hours and then end for lack of memory, with no verdict.

**What is calm?** A rate measured in the warm-up is no use: the warm-up has no load, attackers are already at work in it, and a
storm can begin with the first joins. So the calm rate comes from [fixed prices](../docs/lab.md#storms) for the work that the run really asks
for. Calm networks of 300 to 500 peers sent 1.2 to 3 packets a second for each peer, and 35 to 45 for a lookup. The price of a join
is the roughest, since the newcomer's neighbours go on sending for minutes.

**Wrong guess: that a storm is simply much traffic.** The table has the worst minute of each run, as a multiple of the calm rate. It counts
what honest peers sent beyond one answer for each packet of the attackers.

| Run | Multiple | What it was |
|---|---|---|
| `brownout`, 500 peers | 4 | still failing when the run ended |
| `bad-night`, grown | 5 | passed |
| `long-partition`, as it heals | 11 | over in a minute |
| `mass-failure`, 500 peers | 13 | over in three minutes, and no lookup failed |
| `doubling`, 500 peers | 15 | over in four minutes |
| soak seed 110 | 27 | passed |
| soak seed 672 | 57 and rising | renewals grew from 30,000 to 100,000 packets a second, among 379 peers |

A network that is mending itself sends more than one that has collapsed, so no single multiple tells them apart. Hence two rules: 3 times
the calm rate if most calls fail too and no event excuses them, and 30 times, after a burst, whatever the calls do. `worst-sybils` on
1,000 peers with `freeze` alone now ends 20 s into its measured time, and blames the attackers' table traffic. Seed 672 ends
as a runaway of honest renewals, so it fails `make soak` until the node is mended. No other run in the table is stopped.

**What it does not catch.**
- A collapse below 30 times the calm rate goes on while an event is in force, as in `brownout`. Its bounds judge it instead.
- Full cores cap a real machine's traffic. With 120 real nodes and 400 lookups a second on one core, nearly every call failed, but traffic
  stayed at about the calm rate, and one reading of the counters took three minutes. The log's census shows that case.

## The puzzle in real runs
**The problem.** No run had used the puzzle, although its checks are two fifths of a cold lookup's CPU time.

| Option | Why, or why not |
|---|---|
| Mint at the production difficulty | 3.3 core-minutes an ID is 55 core-hours for 1,000 peers, and again for each seed |
| Keep a file of minted keys | It ties every run to one salt, and 50,000 keys take 115 core-days |
| Let nodes hash and ignore the result | It would serve an eclipse too, but puts a switch that turns off a defence into the node |
| **Production memory, difficulty 0** | A check is one hash at any difficulty, so it costs the same, and every key is valid |

Positions come from the hash, so a real run works them out for the whole plan before anything reads them, at 0.2 ms a peer. An eclipse
needs chosen positions, at some 100,000 tries each in a large network, so it runs with no puzzle and its report says so.

Real, `promise-1k` on a shared machine of 32 cores, one run each. The two of 400 peers ran side by side, and those of 1,000 in turn.

| Peers | Puzzle | Nodes' CPU while joining | While measured | Checks a second, each | Success | p50, p99 |
|---|---|---|---|---|---|---|
| 400 | none | 9% | 1% | | 100% | 279, 693 ms |
| 400 | yes | 12% | 1% | 0.06 | 100% | 274, 613 ms |
| 1,000 | none | 25% | 8% | | 100% | 273, 649 ms |
| 1,000 | yes | 33% | 6% | 0.28 | 100% | 274, 637 ms |

Joins take about a third more CPU time. Networks so small hide the rest of the cost, since a node soon has everyone's result in its cache.
