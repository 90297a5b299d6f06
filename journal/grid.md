# The grid: a new core, which is in the history and not yet in the tree

The core in this tree, called the first core below, finds a key's neighbourhood by a walk through strangers, and [attackers can break it](../docs/results.md#within-the-20). Its successor has every
peer keep signed lists of the members whose positions begin or end like its own, so that any lookup takes two round trips. It changes the wire, the lab's attackers
and the layout of the folders, so the two cannot share a tree.

It is complete at commit **00bfda9**, which is an ancestor of this one. There, docs/design.md explains it, and this page also has the rival that lost (4a9158c) and what attacks found.

    git switch -c next 00bfda9     # to read it, or work on it
    git merge -s ours main        # on that branch, once it passes; main can then move up to it

## Where it stands
**The grid has not taken over yet.** It breaks fault tests that the first core passes, and those come first.

- **Kept soak seeds fail, so `make test` is red on it.** Seed 6 has a `lost` and 783 a `stale`, both unexplained. The `lost` probably came with the rule that a lookup never
  ends on the word of proven liars alone (342c8b1). Each change to the core alters the verdict of two to four of the 60 small seeds. Of 3,016 fresh ones of up to 100 peers, 32 failed: 11 for a client that
  never had a path to an honest peer, 11 for one that had lost its last, and 10 unexplained.
- **`make audit SEED=1` fails on waiting** (real, b74d9cc). After half of the members leave, three classes of lookup have 98.6 to 98.7% success within 5 s, against 99%. They run to the end of the last phase. No answer was wrong.
- **`brownout` has 1,351 stale answers and 2 false receipts** (09f7ab2), where the first core has 21 stale. Neither recovers. The probable cause is that a last phase which runs out of time settles on whoever has answered.
- **An announcement is not tied to its address.** One of 227 bytes brought a third party 430 kB.
- **There are no caches yet,** so `hot-key` and `buried` were not run.

These runs are simulated, in full and on each scenario's own seed unless it says otherwise. Several cures came after them.

| Scenario | Commit | Success | p50, p99 ms | Packets | Violations, and bounds missed |
|---|---|---|---|---|---|
| replayers | b29a38d | 100% of 1,176,319 | 327, 426 | 75 | none. The first core has 11,190 stale |
| promise-1k | cbd384f | 100% of 17,226 | 354, 741 | 50 | none |
| promise-50k | 09f7ab2 | 100% of 285,232 | 450, 868 | 93 | **packets, against 90**, and p50 by 0.07 ms |
| homes | cbd384f | 100% of 113,710 | 506, 1,006 | 81 | **newcomers' p99 is 2,336 against 2,000**; 8.8% of a table is unusable, against 8% |
| long-day | cbd384f | 100% of 101,842 | 370, 712 | 50 | 10.4% of a table is unusable, against 8% |
| bad-night | cbd384f | 99.988% of 34,177 | 384, 1,429 | 60 | none |
| short-lives | cbd384f | 100% of 62,459 | 305, 468 | 48 | none |
| last-signer, its targets | 09f7ab2 | 99.991% of 11,359 | 806, 1,740 | 157 | none |
| spam, its targets | 09f7ab2 | 100% of 2,996 | 585, 1,011 | 143 | none |
| long-partition | cbd384f | **99.14%** of 19,759 | 378, 1,492 | 51 | **1 `false_saved`**, by a newcomer that had only ever reached Sybils |
| mass-failure | cbd384f | 100% of 8,985 | 557, 1,505 | 77 | **upkeep is 1,836 B/s against 1,200**, and was 5,058 at 09f7ab2; repair is 629 against 500 |
| doubling | 09f7ab2 | 100% of 68,562 | 360, 1,450 | 63 | **upkeep is 5,071 B/s against 3,000**; the busiest peer has 2,352 packets a second against 500 |
| eclipse-adaptive, its target | 09f7ab2 | 100% of 6,012 | 1,042, 1,575 | 770 | **1 stale**, of a newcomer and for another key |
| eclipse-tight, its target, 6 minutes | cbd384f | 100% of 1,793 | 919, 1,497 | 1,336 | **packets, against 600** |
| eclipse-region, its target, 6 minutes | cbd384f | 100% of 1,773 | 895, 1,457 | 1,291 | **packets, against 600**; upkeep by 5 B/s |
| worst-sybils, `freeze`, 3 minutes, no absent keys | 7ba080d | 99.994% of 120,307 | 459, 1,069 | 92 | none |
| worst-sybils, `bluff`, 90 s | b74d9cc | 100% of 56,990 | 1,051, **2,597** | 160 | **p99, against 2,000** |
| worst-sybils, mixed, 3 minutes of 20,000 peers | an early build | **71%** | 850, never | 87 | **`lost`**: popular keys' pages hold some attackers' records |

Stale answers in 100,000 lookups that could each be stale, among 24,000 peers whose Sybils replay from fast links (cbd384f, one run each):

| Sybils' share | 10% | 20% | 30% | 40% | 50% | 60% |
|---|---|---|---|---|---|---|
| The first core | 34 | 55 | 546 | 4,934 | 20,540 | 46,684 |
| The grid | 0 | 0 | 0 | 9 | 17 | 65 |
| The grid, by its formula | 0 | 0.00003 | 0.006 | 0.3 | 6 | 77 |

The formula leaves out newcomers, whose eight bootstrap peers may nearly all be Sybils. They had all of the stale answers at 40 and 50%, and four in five at 60%.
A real node with lists of full size peaked at 11.8 MiB of private memory, in one run. The core has 10,600 lines, and its largest type 43 methods.
