# The adaptive attacker

It was written from docs/protocol.md and then from the core, by someone who wrote neither. It won at once, and after the three rounds
of fixes on this page it still won, by less. [The fourth](shadows.md) changed the table, and it then won again with
[a siege](#the-siege). docs/attackers.md describes the tactics.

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

## The siege

The attacker was rewritten against b4e568a, again by someone who wrote none of the defence. [The threat model](../docs/threat-model.md)
has every tactic, from the command above with `warmup=62s`, `duration=62s`, `records.per_node=0.05` and 10 target lookups a second.
`flicker` ran for 175 s. So few records and updates say little about false saves, of which there were none.

**Why it wins.** Three things that are each harmless alone:

1. 400 IDs pack the home. Honest peers call everyone there packed, the honest holders too, and no path follows such a lead.
2. The rest stand 0.7 to a share around it, so that over half of the paths are liars', who call nobody packed. The alarm needs half.
   The walk does notice the excess, but answers it with more paths, which only makes the liars' majority surer.
3. The honest peers just outside the pack are then asked so often that they cache the key, and they do read the ladder. So the pack
   asks each for 48 other keys. A peer watches 8, and the target is dropped as the coldest before it can get warm.

| 2,000 IDs among 10,000 peers | Stale |
|---|---|
| 1 and 2, at 0.8 | 1 of 589 |
| and decoys, 6 requests a second to each peer, at 0.6 | 4 of 277 |
| 30 a second, for 32 keys | 110 of 277 |
| 65 a second, for 48 keys | 108 of 277 |
| 65 a second, for 12 keys, at 0.7, for 6 minutes | 583 of 3,615 |
| **65 a second, for 48 keys, at 0.7, for 4 minutes** | 913 of 2,360 |
| 130 a second, for 96 keys | 852 of 2,360 |

With 12 keys the decoys get hot themselves, and other lookups' cost rose to 279 packets. But the stale share fell from 36% to 1%
in five minutes, probably as the target slipped into one cache after another. With 48 it held steady. With 10,000 IDs among
50,000 peers it made 224 of 277 stale, in 30 s. The pack alone, with its decoys, won nothing.

Among 10,000 peers the pack is a larger part of a reader's contacts, and more readers go up the ladder. **Wrong guess:** that 1 and 2
would do, since they fool 95% of the walks in [the model](shadows.md). The model has no caches.

**What might end it.** In the model, with 10,000 IDs among 50,000 peers and 400 walks for each figure. The columns give the IDs
to a share in the home and around it, and the figures are the walks that were fooled. None of this is in the node.

| The alarm is raised | 10, 0.7 | 10, 0.2 | 4, 0.7 | 2, 0.2 |
|---|---|---|---|---|
| as now | 93% | 20% | 19% | |
| by a quarter of the paths being packed | 12% | 0.3% | 18% | |
| by 3 cramped paths, where the excess is over 1.1 | 0.5% | 12% | 0 | |
| by 3 cramped paths | 0.5% | 0.3% | | 5.5% |
| the same, and `home` counts only within 4 homes | 0 | 0 | | 2.0% |

Three paths are few enough for ordinary Sybils to raise the alarm about any key, and the model does not count that price. The last
column is a second hole: a home that is just short of cramped, in a region that is just short of an excess.

**The other openings.**

- *Setting `home` from afar.* A walk takes anyone's word for it, so a liar escapes the cap on a far peer's credit. In the model, with
  2 in the home and 1.2 around it, that fooled 13 of 600 walks against 2. Kept, in `blend`, `siege`, `scatter` and `trap`.
- *Where to stand.* In the model a siege at 0.8 fooled 97% when spaced evenly, 98% when it filled the emptiest stretches first, and 85% from
  beside honest peers. So `shadow` is gone, and the even spacing of `blend` serves for all.
- *Lowering the usual span.* A search counts names that it never asks. With 20% Sybils making up peers 3.6 shares from each searched
  point, the mean span found among 3,000 peers fell from 7.6 to 6.2, which should hide an excess of 1.2 from newcomers. Kept, as `lull`: with 600 IDs
  there, after 8 minutes at a churn of 2 an hour, it had 13 stale answers in 1,761 where `blend` had none. Counting only peers who have
  answered, or whom two paths name, should end it; that has not been tried.
- *`flicker`* had its stale answer from a reader beside the crowd, 34 s after it came. Its contacts in the home were all liars, and an
  honest peer up the ladder had the planted version.
- *`unsigned` did not hang.* No key in its region is ever saved, so every owner there keeps walking, offering and climbing. With 300
  IDs, renewals took 376 B/s for each peer of the network, against 5 when the same IDs sign. The run that was stopped had seven times
  the region, and more records.

**After 8f5c198,** which heeds fewer warnings as the excess grows, the siege at 0.7 had no stale answer in 277 among 10,000 peers. A thinner one
stays under that slope. In the model at 59a71ac, with 10,000 IDs among 50,000 peers:

| IDs to a share around the pack | 0.2 | 0.25 | 0.3 | 0.4 | 0.55 | 0.7 |
|---|---|---|---|---|---|---|
| Fooled, of 400 | 10 | 33 | 25 | 11 | 0 | 1 |

So the default is 0.25, which made 6 of 277 lookups stale in the simulator, in 30 s at that size. Among 10,000 peers the model is not fooled at any of the densities tried, so short runs there do not show this.
