# The adaptive attacker

It was written from docs/protocol.md and then from the core, by someone who wrote neither. It won at once, and after the three rounds
of fixes on this page it still won, by less. [The fourth](shadows.md) changed the table. docs/attackers.md describes the tactics.

All figures are simulated, on one seed, and from short runs of 500 to 1,000 target lookups and one or two updates:

    lanternway-lab sim scenarios/eclipse-adaptive.toml --set network.nodes=10000 --set attack.1.ids=2000 \
      --set attack.1.tactic=shadow --set attack.1.density=3 --set warmup=70s --set duration=90s --set records.per_node=1 \
      --set load.lookups_per_second=10 --set attack.1.lookups_per_second=6 \
      --set load.publishes_per_second=0.5 --set load.updates_per_second=0.5

Some of round 0 ran for 3 minutes, and the runs on one home for 30 s at 20 lookups a second. A number after a tactic is its density.

## Round 0: the defence as it was

| Tactic | IDs | Target's success | p99 ms | Packets | Other harm |
|---|---|---|---|---|---|
| shadow 3 | 2,000 | 0.2% | | 126 | 1,019 stale, 5 falsely saved |
| cache | 2,000 | 0.1% | | 84 | 1,020 stale |
| shadow 1.5 | 2,000 | 46.6% | | 94 | 555 stale, 1 falsely saved |
| blend 2 | 2,000 | 64.3% | | 114 | 370 stale, 5 falsely saved |
| scatter | 2,000 | 96.8% | | 73 | 17 stale, 2 falsely saved |
| trap | 2,000 | 94.8% | | 413 | 53 stale |
| stoke | 112 | 79.7% | | 107 | 205 stale |
| hot | 16 | 10.9% | | 2,560 | other lookups 91.3%, 2 lost |
| readers | 2,000 | never saved | | | 17 falsely saved |
| unsigned | 2,000 | never saved | | | other publishes 96.9%, upkeep 4,518 B/s |
| ladder | 2,000 | 100% | 6,327 | 5,290 | |
| writers | 2,000 | 100% | 4,486 | 1,571 | 1 falsely saved |
| alarm | 16 | 100% | 2,097 | 371 | other lookups: p99 3,568 ms |
| cramp | 16 | 100% | 912 | 146 | |
| flicker | 280 | 100% | 2,981 | 96 | |
| blend 4 | 16 | 100% | 397 | 87 | |

- **shadow, blend, cache, trap, scatter.** The doubt supposes that IDs take cells in proportion to their number. Under XOR, each ID in
  a free subtree beside a peer *halves* its share. At 3 IDs a share 4% of the contacts there were honest, with crowds mostly under 5.
  Liars also answer in one hop, so the walk settled while its few honest paths were still out.
- **stoke.** A flooded holder said only `hot`, which left the replayers as the only witnesses.
- **hot.** Eight `hot` answers ended a walk, and one liar's path can bring several. No placement was needed.

## The fixes

1. A table judges a region by how near its contacts are to their secret points, over 16 cells, and gives no lead there a lower crowd.
   A surrounded reader reads the ladder. A `hot` answer still lists newer versions. `hot` is ignored once the doubt is small.
2. The region's mean crowd counts too. A reader whose contacts are all in company waits for every path. Samples of the ladder are less
   rigorous, and give up on a cramped home. `hot` is ignored while five holders answer. A publisher in a cramped home allows for
   peers that it has not heard of.
3. 32 cells, and a steeper scale. Half the paths being cramped sends a reader up the ladder. From the third try `hot` counts as silence.

| Target's success | Round 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| shadow 3 | 0.2% | 62.9% | 89.1% | 100% |
| shadow 1.5 | 46.6% | 61.0% | 83.1% | |
| shadow 0.8 | | 87.9% | 88.3% | 94.5% |
| shadow 0.4 | | 97.9% | 97.7% | 96.0% |
| blend 2 | 64.3% | | | 100% |
| cache | 0.1% | | | 100% |
| trap | 94.8% | 98.9% | 100% | 100% |
| stoke | 79.7% | 100% | | 100% |
| hot | 10.9% | 55.9% | 92.8% | 100% |
| ladder, in packets | 5,290 | | 4,233 | 4,631 |

Blanks were not run; nor were `scatter`, `unsigned` and `cramp` again. Ordinary lookups took 75 packets before and 74 after round 2.
A flash crowd of 540 lookups a second among 6,000 peers went from 52% to 94% success. Under `alarm`, other lookups' p99 rose from
3.6 to 5.6 s, in runs of different lengths.

**Wrong guess:** that the distance to the secret points would be enough, since it cannot be faked. An ID right beside an honest peer
takes half of its cells and shortens no distance.

## What still won

With 10,000 IDs among 50,000 peers, for 30 to 50 measured seconds:

| | Success | Stale | Falsely saved | Packets | Upkeep B/s | Busiest, packets/s |
|---|---|---|---|---|---|---|
| shadow 0.4 | 91.1% | 83 of 937 | 69 | 142 | 668 | 867 |
| shadow 0.8 | 91.6% | 73 of 866 | 43 | 373 | 1,737 | 2,410 |

The second is the default, since it overloads peers as well. Most of the publishes in these runs are the first records, made again among the IDs.

It works because it bends the size estimate. Tables settled on the true placement, 300 for each row, among 10,000 peers:

| Density | Estimate | Honest among the 16 closest contacts | Tables that call the region cramped |
|---|---|---|---|
| none | 10,000 | 80% | 0 of 3,000 |
| 0.4 | 13,500 | 46% | 0% |
| 0.8 | 11,800 | 24% | 15% |
| 1.5 | 11,000 | 12% | 73% |
| 3 | 10,400 | 4% | 99% |

That was with a margin of 1.15, since raised to 1.35. Shadows in a single home escape the same test by being small: 100 IDs at density 3
made 25 of 589 lookups stale, and 100 at each of 20 keys 83 of 531. Most paths there are honest, and all lead to the same few cells.

## Tried, and not taken

| Change | Stale, of about 550 | Price |
|---|---|---|
| none | shadow 0.4: 21; shadow 0.8: 28 | p50 405 ms, 78 packets |
| always wait for every path | shadow 0.4: 5 | p50 481 ms |
| suppose 55% honest, not 80% | shadow 0.4: 1 | 107 packets, 60% more upkeep |
| both | shadow 0.4: 0; shadow 0.8: 3 | p50 518 ms, 109 packets |
| trust halves with each of a crowd | 100 IDs: 25 to 7; 200 IDs: 31 to 6; 300 IDs: 14 to 7; shadow 0.4: 14 | none when calm, but 18 time-outs at 300 IDs |

None closes the hole. [Shadows](shadows.md) has what did.
