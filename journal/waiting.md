# A reader's wait, and samples in place of whole lists

At 29c9538 an ordinary lookup among 50,000 peers took 434 ms and 41 kB. About 180 ms of that was waiting for peers who would never answer, and 20 kB was one list, sent 17 times.
The aim was 350 ms at the median, 600 at the 99th percentile and 25 kB, with placed IDs making under one answer in 100,000 stale.

All figures are simulated. Unless a row says otherwise, it is one run of `promise-50k` cut to 22,000 peers and 20 s, with every key as popular as any other, so that none is hot:

    lanternway-lab sim scenarios/promise-50k.toml --out out --set network.nodes=22000 --set records.per_node=1 \
      --set warmup=5s --set duration=20s --set load.lookups_per_second=440 --set load.zipf=0.0 \
      --set load.publishes_per_second=9 --set load.updates_per_second=9

*Stall* is `worst-sybils` cut likewise to 28,000 peers, with its own popular keys and `--set 'attack.0.behave=["stall"]'`. The first four rows below had a warm-up of 20 s, and the first ran for 40.

## Each change

Each row includes those above it. Other parts of the node changed meanwhile, and the one change that shows is named.

| Change | p50 / p99, ms | Packets | kB | Stall p50 / p99, ms |
|---|---|---|---|---|
| None (92c0386; for stall, 29c9538) | 425 / 777 | 84 | 38.6 | 707 / 3,065 |
| Samples, members asked after three lists, and four fifths of each wait (5def3d4) | 336 / 724 | 86 | 26.6 | 545 / 2,828 |
| A quorum that comes late ends the last phase. [Padded first answers](first-answers.md) and the shorter wait for follow-ups also arrive here, and the first adds the bytes | 333 / 668 | 85 | 28.2 | 425 / 2,677 |
| A late list adds no time | 323 / 666 | 84 | 27.9 | 427 / 2,829 |
| The second try asks no new listers, and takes its ring in samples. A follow-up waits by its witness's own round trip | 323 / 660 | 84 | 27.6 | 407 / 2,043 |
| Wrong addresses neither make a home look dense nor get a wait of their own. One more try is no sign of loss. The total time also binds the first members asked | 313 / 615 | 84 | 27.6 | 419 / 2,038 |
| The last of those undone, and the wait sized by the slow replies | 334 / 633 | 84 | 27.6 | 416 / 1,739 |

Listers were then given 0.3 of a wait, and not a fifth of a patience (c6593c9). [docs/results.md](../docs/results.md) has the figures for that.

## Bytes: why random thirds

A reader asked only six names on one lister's word anyway, so most of each list served to second another.

| Option | Result |
|---|---|
| Five whole lists and 15 of fingerprints | Measured earlier: a third fewer bytes, for 6% more at the p99. A liar can always show an unknown fingerprint, and that costs a round trip |
| 12 listers | Measured earlier: slower, and no honest list once in 60,000 |
| Each lister names a fixed third of the home | By calculation 4 × 10⁻⁵ stale, since each third depends on only seven listers. Not built |
| **Each lister names a random third** | Any honest list helps every member, so the chance of no list is as before. A member is named about 30 ms later. One flag on the wire, and no further round trip |
| The same without positions, which follow from the keys | About 2.2 kB less, by calculation. But every name would cost a puzzle check, also the liars' far ones, and networks without a puzzle would need a second layout. Not built |

By the formula, at a total time of 300 ms, whole lists give 1.1 × 10⁻⁶, halves 1.9, thirds 3.5 and quarters 9.8. So a lister names a third of whatever the home has, and beyond 36 members whole lists are fetched.

The first version let a sample have 12 names asked on its own word. That doubled what a liar can waste, and measured no safer than six (3.4 against 3.6 × 10⁻⁶).
It also failed if the only honest lister had named too few for a quorum. Both showed only once the old tests of lying listers were run as a reader.

**25 kB is missed.** By calculation a lookup with two hops spends 5 kB on Finds, 10 on their replies, 9 on Gets and 6 on answers. The padding of every other Get is 1.8 kB of that, and it mends a wrong answer, so it stays.

## Time: a fixed total

Stale answers come from homes that have few honest members, all of them slow. Such a home looks like any other once IDs have been placed in it. By calculation, a rule that ends sooner when few are unheard
gains nothing: the homes that matter have six or seven honest members, and an ordinary lookup has as many unheard.

So only time can end a lookup. The first honest list comes after about 40 ms, and one that comes late is hardly ever the first. It is therefore enough to fix the time of a lister and its members together, and liars cannot stretch that.
It is counted from when each request left, so the reader's own queue takes none of it.

### The wrong guess: four fifths of a patience

The first rule was safe at the lab's median round trip of 120 ms, because there the patience is held up by its floor. In a slower network it follows the median of the polls, and a fifth who answer at once take that down by 22%.
No scenario showed this. It came out when the test below was given a real gauge and slower networks.

| Median round trip | Before any change | Four fifths of a patience | By the slow replies | And 0.3 waits for listers |
|---|---|---|---|---|
| 120 ms | 6 × 10⁻⁷ | 3 × 10⁻⁶ | 3 × 10⁻⁶ | 2.6 × 10⁻⁶ |
| 150 ms | 1.5 × 10⁻⁶ | **1.5 × 10⁻⁵** | **1.4 × 10⁻⁵** | 8.3 × 10⁻⁶ |
| 240 ms | 4 × 10⁻⁶ | **1 × 10⁻⁴** | 5 × 10⁻⁶ | 2.0 × 10⁻⁶ |

The first column is the same code without `Plan.Reader`. The last two steps cost about 30 ms at the median, and put 600 ms at the p99 out of reach. The bound comes first.

### Measuring a chance of one in a million

`placed` has 30 keys, and the risk lies in the one home of thousands that has hardly any honest members. So a clean run of it shows little.
`TestPlacedIDsMakeUnderOneAnswerIn100000Stale` runs real lookups with the honest members mute, notes how long each was given, and multiplies their chances of being missed.
It draws thin homes and few honest listers more often than chance does, and weighs them down again. 10,000 lookups then give the chance to within a tenth or so.

    go test -v ./internal/dht/lookup -run PlacedIDs -trials 10000

An earlier model was up to six times too hopeful, so this one was held against the simulator. With the wait halved, it predicts 8 × 10⁻³ for homes of up to 36 members, and less for denser ones.
`placed` with 12 IDs at each of 150 keys then gave 97 stale answers in 19,991, which is 4.9 × 10⁻³.

**What is given up.** Where a third of the members are Sybils, the chance is now 4 × 10⁻⁵. It was derived as 5 × 10⁻⁶ before.

### A stale answer that the measurement missed

`eclipse-tight`, cut to 11,000 peers and 3,000 IDs, gave 3 stale answers in 1,177. Three liars' samples opened the lookup and gave it a quorum. The honest lists then counted a crowd, so their names were held
back for its proof until the listers' time was up. The reader now ended before that, and never asked them. The test above fills a home to 96 at most, so it never met a crowd.

Since cf8cdc2 a lookup does not end early while any list is unused, and names that were held back get their whole wait. The same run then had none.

## The best reply

`linger` is the attacker written against these rules. With `--set 'attack.0.behave=["linger"]'` in the run at the top, the median stays at 335 ms, and a lookup costs 111 packets and 39 kB. But 1.3% take over 3 s, with 600 packets or more.
I guessed that its wrong addresses were making homes look hollow. They could, and eb7760d mends that, but the p99 stayed at 3.2 s. The cause has not been traced.

In the second of those runs every lookup of one key timed out at 10 s. That fits a home in which most replicas never answer a follow-up and fewer than 8 do. It has not been traced either, nor tried on 29c9538.
So short a warm-up also leaves the gauges untouched, so `linger`'s late polls had little effect.

## Thin uplinks

Over 100 kbit/s a node's first lookups took over 5 s. I expected the cause in the window's first size. But the router dropped two thirds of the first burst, and the last phase answered that
with a ring, 20 more listers and every request again, so it was the cure that filled the links. With 300 peers of `thin-uplinks`, on seeds 36 to 38:

| Rule | p99, s | Packets |
|---|---|---|
| The last phase at once (seed 36 only) | 3.5% fail | 129 |
| Repeat the requests first, if under 10 have answered and while that helps | 5.5, 3.4, 6.0 | 63 |
| **Also if the last third of the burst is silent, or the window has been cut** (e0a9038) | 2.9, 3.0, 3.7 | 61 |

## An outage: a gain that was not kept

When three peers in ten lose power, 3 to 6% of lookups find a hollow home, and wait 3 s for a survivor with a slow line. That alone sets the p99 of `peak-failure`.
Six to nine members answer in those homes, and a third of the homes that an attacker has struck have as many Sybils. Only the controls tell the two apart, and 40 of them do so badly.

c6593c9 skipped that wait if two fifths to two thirds of the controls had answered. By calculation that passes over the slow survivor of one struck home in 200, and of many more for a reader on a lossy link.
[A late answer is allowed and an old one is not](look-alike-histories.md), so 24294ea took it out again, before its gain had been measured. The two rounds before that wait take 1.2 s, so it could not have met the aim of 1 s either.

Publishes in that outage wait for the same reason. About one in 50 has 12 silent members closer than its eighth signer, and gives them 22 s to prove merely slow.

## What is left of the slowest 1%

These were traced on one seed each, at about 32a28ca.

| Scenario | Cause |
|---|---|
| `promise-50k` | Half is a liar's follow-up, at a reader whose polls happen to have given it a long wait. A third is homes that lack a quorum at first |
| `worst-sybils`, mixed | Four fifths are readings that go on to salted homes, because decoys disagree with the honest in a home that chance has made dense |
| `stall` alone | A quarter of all lookups lack a quorum at first, since the Sybils do not make it up. A third of the slowest are hot keys |
