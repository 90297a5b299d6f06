# Homes that an outage has thinned

A reader waits 3 s for the slow survivor of a hollow home, [since those who answered may all be Sybils](look-alike-histories.md). When three peers in ten lose power, chance makes one home in 40 hollow, so that wait was the p99.
[An earlier rule](waiting.md#an-outage-a-gain-that-was-not-kept) skipped it whenever the rest of the network was thin too. That said nothing of the home itself, and was taken out.

## The rule, which was taken out again

It was in from 968f45f1 to 6a375501. A second reader then showed [a history](test-changes/check-3.md#the-new-rules-of-the-core) in which it called a saved key not found: the Sybils show a withdrawal of their own, so the answer is not empty to the rule.
That could have been mended, but the old version that it gives by design could not. An outage may cost time and not a right answer, so the p99 is 3 s again. The change to resends below stays, and was not measured without the rule.

By the end of its second try the reader has asked the next ring too. Honest members are replicas out to about the 36th closest, and of so many 7 are Sybils on average. If 14 or 15 say that they are replicas, one of them is very likely honest, and one is enough.

**What is given up.** The old rule already missed the 1 to 2.5% of dead homes that have ten Sybils, and any at which IDs are placed. By calculation this adds 0.1%, or 0.3% in an outage. In such a home the reader gets an old version
if the Sybils show one and the last honest holder is slow or blocked. It is never told that there is no record, so absent keys still wait, and their p99 in the outage is 3 s.

All figures are simulated, with seed 76 unless three are given.

    lanternway-lab sim scenarios/peak-failure.toml --out out --seed 76 --set duration=91s --set warmup=2s --set records.per_node=3

| Rule | p99 in the outage, s, on seeds 76, 77 and 78 |
|---|---|
| None | 3.07 |
| 17 of all 48, if under two thirds answer elsewhere, and otherwise 20. And fewer resends, as below | 1.37 |
| The same with seven tenths (93ab6d84) | seed 77: **3.02** |
| **14 of the closest 36, and otherwise 15** (087d2774) | 1.08, 1.50, 0.96 |

One seed had flattered the first rule. The outer 12 add only Sybils to the count, so the narrower one both passes more honest homes and fewer dead ones: 0.32% against 0.59%.

A vote of the neighbours on who has long been silent would help absent keys too. It needs a new message and about 50 packets more, and by calculation Sybils would win it in 4% of dead homes. It was not built.

## Resends

A reader who had heard fewer than ten members repeated its requests first, in case its own uplink had dropped them. In an outage that only added one or two waits: 1% of lookups took 1.2 s by it, and 0.6% more took over 3 s.
A full queue drops the end of a burst, so the reader now resends only if under a quarter of the last third have answered. With 300 peers of `thin-uplinks` at the scenario's whole load, success was 98.96% against 98.72% before.

It also stops after two resends if the last brought nothing, though its window has been cut. In `doubling` some readers had spent four so. That was not measured apart.

`doubling` with `scale=0.12` went from a p99 of 3.1 s to 2.6, and still misses its 2. With half of the members off, many homes have too few replicas left to outnumber the Sybils that they might have.

## Publishes: still missed

Their p99 was 1.4, 24 and 3.8 s on the three seeds, of about 580 each, so six publishes decide it. Nothing was changed for them. A publisher with 12 silent members closer than its eighth signer cannot know for 22 s
whether they are dead or slow, and if they are slow, "saved" would be false. No count helps here. A reader needs one honest member to have answered, but the promise to a publisher is about those who have not.
Asking the neighbours would not help in an outage's first 22 s either.

## Heavy loss

With 40% of packets lost, 2 lookups in 596 timed out, so `TestHeavyLossCostsTimeButNoRightAnswer` failed on 2 seeds of 30. Both had heard 22 replicas of 24.
A strained reader does not settle while 13 peers are unheard, since those could be the honest part of the home. Members who had answered were counted among them if a request for their list had been lost, and each round asked for more lists.
A reader whose own list is of age needs none of those, so it no longer counts them. All of 1,600 lookups on 80 seeds were then right, and the slowest 0.1% took 1.8 s.

## A soak seed

On a tree between 4e22aeeb and a6b6cbdf, `soak-10257` had one stale answer. The reader held the old version itself, and the only other honest peer that was up was blocked from it. Its eight members were far below the new rule's count.
That is [a history that no reader can tell apart](look-alike-histories.md#not-curable). The seed passed again once other changes had been merged, which is chance and no fix.
