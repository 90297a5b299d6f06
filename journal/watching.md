# Watching a key

[docs/watching.md](../docs/watching.md) describes the design.

## The problem

A reader behind a NAT should hear of a new provider within 2 s, and 1,000 watches should cost it under 1 kB/s. That is one byte a second for each watch, and one request with its reply is 300 bytes.

## The options

The costs are reckoned, for 1,000 watches.

| | Cost | Why not |
|---|---|---|
| Poll every 2 s | 12 MB/s | |
| Keep a path open to 4 holders of each key | 24 kB/s | A router forgets a path in 30 s |
| Name three relays in each registration | 140 bytes more for each | After two hours of churn a fifth of the registrations have no working relay, and a move spoils them all |
| Look the key up again whenever the holders may have changed | 7 kB/s at once an hour | At 1 kB/s it is once in seven hours, by when nine holders in ten have left |
| Holders hand watches on to newcomers | nothing for the watcher | It needs signed registrations, quotas for third parties, and a second kind of repair |
| **Tokens in the lookup's own Gets, notices through the watcher's witnesses, and probes of two holders at a fixed budget** | **600 B/s** | Chosen, at c03c3032 |

Probes draw their holders afresh. Keeping to those who had answered would drift towards the Sybils, who never leave.

## What was measured

| | |
|---|---|
| `watchers-120` on 96 real nodes and 24 Sybils, at ddee841e | All 762 changes shown, with a p50 of 500 ms and a p99 of 1,026 ms from the start of the publish |
| The new providers among them, at watchers behind NATs, to the end of the run | 133, with a p50 of 650 ms. The slowest took 1,646 ms |
| 1,000 HTTP watches at one node of a devnet of 40, without liars, by the firewall's counters | Its traffic, both ways, rose from 1,189 to 1,658 B/s. 100 new providers showed in 183 ms at the median, and 252 at worst |
| `watchers`, simulated, at d452f12d | All 740 changes shown, with a p99 of 957 ms |
| `watched-key`, simulated, with 20,000 watchers, at cbd0c22c | 97.6% of changes shown within two minutes, with a p50 of 17 s. No lookup failed, at most 1,331 began in a second, and the busiest peer had 617 packets a second |
| The same at a1c80bac, which repeats a probe after 8 s if it has reached no holder | 99.6% shown, with a p50 of 16 s and a p99 of 86 s. At most 1,441 lookups a second, and the same busiest peer |

The node with 1,000 streams grew from 7 to 49 MB, just after it had made their first lookups within 2 s. I did not find out how much of that lasts.

## Wrong guesses

- **A growing penalty for each holder is not enough.** It limits one liar to three or four lookups for one watch. But each key has five liars, and `watchers` made 19 lookups for each real change. For a node with 1,000 watches that is 200 MB.
  So 566f9532 gave all of a node's watches one allowance for wasted lookups, which four holders who have never been wrong need not wait for. A node with few watches still makes those lookups, since they fit its burst.
- **A signed record in the notice** would stop the lab's forger and no other. A liar who knows the key can sign records of its own.
- **The first real run seemed to miss 17% of the changes.** Those were the withdrawals. The checker looked for them among a lookup's dead versions, which only the simulator reports. It now takes the owner's absence from the page, and the same history was judged again.

## Not measured

No run was long enough for churn to wear out the tokens of a node with 1,000 watches. By arithmetic such a watch has tokens with four or five honest holders after some hours, and about 2% of changes then wait for a probe.

## The retries of a poll

In an outage, watches of keys without records cost 894 to 1,025 bytes a second on 11 seeds, against a promise of 1,000 (simulated). I first guessed that a poll cost more than the 25 kB that it is charged, and charging the rest gained nothing: 869 to 1,085.
A trace showed that four of five lookups were the caller's own retries of a poll that had failed. Those are now charged too, which gives 718 to 785. Charging every failed lookup was not built, since a thousand watches that begin in an outage would then stop all polls for hours.
