# Cheaper and surer checks of who is online

[docs/online.md](../docs/online.md) describes the design, and [online.md](online.md) why there are witnesses. All figures are simulated, from one run each.

## The problem

In `as-deployed` the Sybils are half of the members. A check asked 8 listers and then every witness on their lists, which was over half of a lookup's bytes. It still called about one running owner in a hundred offline,
since either all 8 listers or all 8 witnesses were useless. So it had to be both wider and cheaper.

## The options

| | Why not |
|---|---|
| Heartbeats in the Answer | A full page's answers have no room, and every request would have to pay for them |
| Holders fetch their owners' heartbeats | In `as-deployed` about 18 readers see an owner of a popular key in one period. That is fewer than the 24 holders who would fetch it |
| A lister asks the witnesses for the reader | It moves the cost and hides it |
| Owners send heartbeats into every zone, so that a check is one hop | There are 256 zones |
| Waves of samples, without whole lists | By arithmetic 0.2% of running owners are still called offline |
| **Samples with a digest, 14 listers and 16 witnesses; and readers leave what they found with the holders** | Chosen, at 803b3233 |

Sixteen witnesses cost every peer 56 B/s more. They also made the introductions' own set of 16 needless, and the witnesses' fetching of a member's heartbeat went too. That had made every verdict on a member who had left a second slower.

## What each change did

    lanternway-lab sim scenarios/as-deployed.toml --set network.nodes=42000 --set records.per_node=0.5 --set warmup=8s --set duration=30s

So short a run has cold holders, and hardly any owner who has left. The second row also has the cheaper lists, which save 5 kB and 90 ms of an absent key's p99.

| | p99, ms | p99 to an online provider | kB | of which checks | Called offline | Unknown |
|---|---|---|---|---|---|---|
| 92c03860 | 1,900 | 1,510 | 88.8 | 49.5 | 1.345% | 0.27% |
| Samples, 16 witnesses, and heartbeats at the holders | 1,514 | 856 | 52.7 | 15.2 | 0.007% | 0.24% |
| Owners wait until 4 holders list them, and 3 holders are tried | 1,694 | 854 | 51.0 | 13.6 | 0.010% | 0.87% |
| Until 3 list them, and 2 are tried | 1,571 | 839 | 51.7 | 14.4 | 0.006% | 0.46% |
| The first two checks begin wide and the rest narrow, with the lookup's other changes up to a1c80bac | 1,463 | 699 | 48.0 | 13.1 | 0.006% | 0.39% |

The two savings can be told apart by the keys. For those with one owner, which use only samples, checks fell from 6.3 to 3.9 kB. For the 7th to 25th most popular they fell from 129 to 28.
Narrow samples made the first kind slower: the p99 to an online provider rose from 606 ms, leaving out those who were called offline, to 861. That is why a page's first checks begin wide.

**That short run flatters.** It has two zones, so half of its lookups and checks need no listers. With all 50,000 peers at a167f170 the figures were 1,725 ms, 825 ms and 63.4 kB, of which checks took 18.8.
It called 0.007% of running owners offline, and 0.77% unknown. Of those who had left, 23% were unknown, probably because a search that has someone online now stops after about a second.
One lookup in 82,699 was a false not-found. I did not trace it, and chance should leave about one in 50,000 without an honest lister there.

    lanternway-lab sim scenarios/as-deployed.toml --set records.per_node=1 --set warmup=75s --set duration=150s

`online-day` has many owners who have left. With 300 peers, five times its churn and 50 minutes, an answer's p50 fell from 1,349 to 766 ms, and its bytes stayed at 49 kB.
Running owners were called offline in 0 cases, where it had been 0.24%. Those who had left were unknown in 5.6%, down from 11.4%.

## What is left

- **The p99 is that of the lookup itself.** Absent keys alone take 810 ms here, since slow readers have a long patience. Of the 344 lookups in the fourth row that took over 1.15 s to settle, a quarter were in the last phase,
  a quarter had been declined by some holders, and the rest were close elections and follow-ups among as many liars as honest holders.
- **`unfair` has a cause and no cure.** Where liars are most of a home, no owner of the honest lottery is on most pages. The places are then shared with the head of the replayers' pages, and latecomers got 0.66 to 0.9 of their due on such keys.
  Putting a minority's second half last changed nothing. Its first half is protected on purpose, since it looks like the page of a last honest holder. In the longer run three keys were `unfair`, with an owner at half of its due.
- An owner who has left costs every reader a whole check, as before.
