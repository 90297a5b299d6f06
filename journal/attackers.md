# Attackers

An attacker that does no harm proves nothing, so each was run against the
textbook core before that was hardened. All figures are simulated, on one seed.
docs/attackers.md says what the attackers do.

## Choices

- **They pool records only when the driver says so.** Sharing at once would make
  a history depend on thread scheduling. With no sharing, an ID that arrived
  after an update would have nothing old to replay.
- **An attacker that behaves honestly runs the real core.** An imitation would
  have to follow every change to the protocol.
- **Who is where comes from the plan**, in two sorted lists that never change.
  For 400,000 Sybils among 2 million peers, the lists and the attackers take
  186 MiB and 1 s to build, and composing an answer takes 4 µs.

The alternatives were not built.

## What they do to the textbook core

promise-1k, with `--set 'attack.0.behave=[...]'`. A dash is an infinite percentile.

| Behaviour | Peers | Success | p50 ms | p99 ms | Violations |
|---|---|---|---|---|---|
| none | 1,000 | 99.93% | 1,783 | 4,140 | |
| misroute | 1,000 | 99.91% | 1,745 | 4,035 | |
| replay | 1,000 | 99.95% | 1,739 | 4,005 | |
| stall | 1,000 | 96.9% | 5,034 | - | |
| forge | 1,000 | 2.7% | - | - | 2,817 lost |
| all five | 1,000 | 34.6% | - | - | 537 lost |
| misroute | 20,000 | 97.4% | 2,309 | - | |
| replay | 20,000 | 99.98% | 1,978 | 4,443 | 1 stale |

The last two ran for 2 minutes, with 20 updates a second. Misrouting and replay
need a large network: among 1,000 peers they do nothing that shows.

The next runs had 3,000 peers (2,000 for spam), Sybils that only withhold, and
3 measured minutes.

| Attack of 10,000 IDs | Target's lookups | Success | Stale |
|---|---|---|---|
| tight eclipse | 1,793 | 0% | 1,793 |
| tight eclipse that only withholds | 1,793 | 0% | 0 |
| region eclipse, after the publish | 1,766 | 2.3% | 1,730 |
| spam | 878 | 100% | 0 |

Spam fails because half of a first page is the longest-held providers.

## A surprise

The cheapest lie was the costliest. The core took three replies in a row as
proof of a new public address, and then republished all its records. Sybils that
agree on one false address raised upkeep from 234 to 39,800 B/s a peer, and made
the simulation several times slower. Now a new address must lead all others by
12 replies, and the same run costs 225 B/s. Against forge alone upkeep is still
16,900 B/s, for a reason not yet looked into.
