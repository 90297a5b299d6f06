# Repair: compare with neighbours, and pull what differs

All figures are simulated. Bytes are those that a serving peer sends each second, headers included.

## The problem
With 30% of peers leaving each hour, three records in four lose all 20 of their copies within twelve hours. The owner may be gone,
so holders must make new copies. That should cost in proportion to what was lost, and not to what is held.

## Options
**Republish**, as in section 2.5 of the Kademlia paper (2a66ab4). Each holder looks up a key's closest 20 once an hour and stores the
record with them, unless it was sent it within the hour. The closest holder hands a newcomer its share. I gave it two things that
the paper does not: the cheapest of our walks, and a rule that a holder outside the closest 20 stops republishing.

**Reconcile** (5016b4d, its parent). Every ten seconds a peer compares a fingerprint of the keys that it shares with one neighbour,
splits what differs, and pulls what it lacks. It keeps 28 copies, where republishing keeps 20.

**The floor** is lost copies times record size. A peer that leaves takes 28 shares of all records with it, and a record is 157 bytes.
In the history of `long-day`, 4,303 peers leave in the measured six hours, with 1,024 copies each. Over 51.8 million peer-seconds
that is 13.4 B/s, or 9.5 for 20 copies.

| long-day | Floor | Reconcile | Republish |
|---|---|---|---|
| as written, 3,000 peers | 13.4 | **121** (62317b0) | 415 |
| 300 peers | 11.9 | **97** | 398 |
| the same for three hours, without Sybils | 11.2 | **80** | 347 |
| the same for three hours, with 3 records a peer and not 30 | 1.9 | 67 | **43** |

No run missed a lookup or broke a promise, so both keep records alive. At 300 peers lookups took 302 and 645 ms (p50, p99) and 39
packets with reconciling, and 372, 822 and 48 with republishing. At full size republishing meets every bound of the scenario but the
200 B/s for repair.

```sh
git checkout 2a66ab4    # or 5016b4d
go run ./cmd/lanternway-lab sim scenarios/long-day.toml --out out    # about two core-hours
```

For 300 peers add `--set network.nodes=300 --set load.publishes_per_second=0.1 --set load.updates_per_second=0.1
--set load.lookups_per_second=0.5`. For three hours add `--set warmup=2h --set duration=1h`, and then
`--set attack.0.share=0.0001` or `--set records.per_node=3`.

## Why reconcile
At the brief's 30 records a peer it costs a quarter as much, and seven times the records add less than half to its cost. The same
exchange lets a peer catch up after an absence, and brings an update to a holder that missed it within seconds and not an hour.
[Freshness](freshness.md) rests on that.

Nothing is pushed, so a neighbour cannot flood us. One that claims to lack everything gets an allowance, and one that always differs
and has nothing is passed over for five minutes. With 20% Sybils trying both, the cost is about a fifth higher.

## Where it loses
- **It is eight times the floor.** Most of that does not depend on the records: it is 67 B/s with a tenth of them. Comparing less
  often would save it, and spread updates more slowly. I have not tried that.
- **Republishing is cheaper when there is little to hold.** By interpolation the two cross at about 5 records a peer.
- **Republishing is cheaper in a crisis**, since it does not react to one. On `bad-night` it sent 211 B/s against 642, and broke no
  promise either.
