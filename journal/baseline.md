# Baseline: the starting line

## The first working network: 23b45f9
Later versions are measured against this commit. `make bench` on an idle machine with 32 cores; real processes; three runs,
alternating with those of the first hardened version.

| | Must be | 23b45f9 | 682025a |
|---|---|---|---|
| A devnet of 50 serves after, s | 15 | 1.5, 1.5, 1.4 | 1.5, 1.4, 1.4 |
| Private memory with 600 records, MiB | 15 | 6.9, 6.9, 7.1 | 7.1, 7.1, 7.6 |
| under a flood of garbage | 64 | 11.3, 10.9, 11.4 | 11.8, 11.7, 11.8 |
| Strangers answered a second, on one core | 6,000 | 7,881, 9,615, 9,370 | 9,537, 7,686, 10,041 |
| Packets a lookup | | 44, 46, 46 | 39, 33, 33 |
| p50, ms | | 2.9, 3.3, 3.1 | 2.3, 2.1, 1.7 |
| p99, ms | | 7.3, 12.3, 8.5 | 205, 205, 204 |
| **Lookups per CPU-second** | | **178, 158, 162** | 157, 175, 210 |

The difference in the last row is within the noise. The same baseline gave 242 to 278 on a busy machine, so only figures taken
side by side can be compared. The later version's p99 on loopback is a regression, which [speed.md](speed.md) explains.

## Textbook S/Kademlia in the lab: 63a9bfe
The same core, at the last commit before any hardening. All runs are simulated, on each scenario's own seed. A lookup that fails
counts as waiting for ever.

| Scenario | Success | p50, p99 ms | Packets | Publishes saved | Violations |
|---|---|---|---|---|---|
| promise-1k | 35.2% | never | 80 | 92.5% | 593 lost |
| bad-night | 27.6% | never | 84 | 86.1% | 688 lost, 11 false_saved, 1 stale |
| short-lives | 99.96% | 2,069, 4,810 | 69 | 100% | 23 false_saved, 5 stale |
| spam | 26.5% | never | 91 | 92.4% | 1,950 lost |
| last-signer | 98.4%, and 90.3% for its targets | 3,620, never | 81 | 99.6% | 8 lost, 1 false_saved |
| homes | 8.2% | never | 120 | 99.7% | 48,677 lost, 22 false_saved |
| promise-50k | 20.1% | never | 103 | 91.7% | 31,320 lost, 7 false_saved, 1 stale |
| eclipse-tight | 20.5%, and 0% for its target | never | 104 | 98.4% | 12,688 lost, 3,796 stale |
| eclipse-region | 19.1%, and 0% for its target | never | 104 | 94.3% | 12,265 lost, 3,279 stale, 1 false_saved |
| eclipse-adaptive, which was still `region` | 19.0%, and 0% for its target | never | 104 | 94.6% | 12,631 lost, 3,982 stale, 1 false_saved |
| hot-key, with a fifth of the peers and of the load | 23.5%, and 1.6% for its target | never | 101 | 99.7% | 7,131 lost, 107 false_saved, 11 stale |
| long-day | 59.9% | 4,860, never | 77 | 100% | 1,343 false_saved, 123 stale, 11 lost |

Not one passes. Where Sybils `forge`, that alone explains most of the misses. In long-day they do not: there nothing repairs a
record whose owner has left, and the Sybils' share of tables grows to 38%.

hot-key as written has no verdict: it was stopped at 86 GiB, 22 s before its end. promise-50k takes 66 GiB, since Sybils outvote the truth about
peers' addresses, and the renewals that follow swamp [the simulator](simulator.md).
