# Shortcuts to caches, and where a lookup's packets go

At 368544a6 a lookup under `gauntlet`'s first conditions took 91.0 packets, against a bound of 90. A hot key took 132, and nearly a quarter of `world`'s lookups are hot, so by calculation that would have missed its bound of 100.
[docs/caches.md](../docs/caches.md) describes the result. All figures are simulated, from one run each of these two commands.

    lanternway-lab sim scenarios/promise-50k.toml --out out --set network.unreachable=0.333 --set records.per_node=1 \
      --set warmup=10s --set duration=20s
    lanternway-lab sim scenarios/world.toml --out out --set network.nodes=22000 --set records.per_node=0.0002 \
      --set records.address_share=0.0 --set warmup=1s --set duration=28s --set load.lookups_per_second=1500 \
      --set load.absent=0.0 --set load.publishes_per_second=0 --set load.updates_per_second=0

The second has four keys with one owner each, at 180 to 720 readers a second. A throw-away build logged each reading's requests, replies and decisions, and a script sorted the readings by those.
Its packet counts leave out the replies that come after a reading has ended, about four, and the caches' fills.

## Among 50,000

| Change | p50 / p99 / p99.9, ms | Packets | kB |
|---|---|---|---|
| None | 367 / 710 / 1,284 | 91.0 | 31.0 |
| Holders decide about lukewarm keys (12d54cf3), and three small savings (4b1bb817) | 362 / 670 / 817 | 90 | 30.5 |
| Extra listers in proportion to a zone's surplus, and all else up to 93ab6d84 | 357 / 661 / 854 | 88.8 | 30.2 |

**False alarms were still 30% of the slowest 1%.** The busiest key has 90 readers a second. Each Find stands for hundreds at a lister, so two in a row looked like a flash crowd. Those readers found idle caches, and went home after 1.2 s and 290 packets.
Listers now leave such keys to the holders, and such detours fell from 68 in 19,870 lookups to one. The cost is that a key of 150 to 300 readers a second now goes wholly to the caches, where it used to go in part.

The three savings were these.

- A peer whose lists are young had 40 listers referred to it, however many it had of its own. It now has two for each that it lacks. Such peers are 2.5% of the readers, and ask 40 listers where they asked 45.
- A lister's count included the members who had lapsed in the last hour. One of those made a thin home look full, so that the reader asked only the 10 within the radius, and went into its last phase. A simulation starts with few lapsed members, and a real network has about six in each home.
- Names beyond the radius wait for ten samples. **I expected five packets from that, and it gave 0.2.** I had taken the Sybils to be the first to answer, but they are so only where a scenario gives them fast links. Its gain there was not measured apart.

### What is left

A lookup with two hops sends 20 Finds, and 26 Gets to the home. It sends 3.6 more Gets to wrong addresses that forgers have named, and those answer "busy", so they are about six packets of the mean. None of these cures was built.

| Option | Why not |
|---|---|
| Drop a list that names one ID twice | It would save all six against the lab's forger, which does that. A forger that names different IDs, as `linger` does, would lose nothing |
| Ask at most two IDs of a list at a second address | A liar then names IDs that have lapsed. And liars who answer first could hold a sole honest list to two names |
| Give later lists a smaller allowance | The only honest list may be the last |
| 16 listers with larger samples | By calculation, ten times as many lookups have no honest lister where Sybils are half of the members |

The slowest 1% is now nearly all follow-ups and young peers. A staller says at the last moment that it holds more than it has listed. To disbelieve that of an empty page would only make it list a made-up owner,
and a sole honest holder looks the same. So 600 ms stays out of reach.

## A hot key's first reply

The reader sends a random lot with its Finds, and a lister that is sure of the key names the group that the lot draws. Listers differ by a tenth or so in how many groups they count, so the lot draws by rendezvous hashing, and nine in ten agree.
To name both the home and the group would have taken 3.4 kB more padding in every lookup, hot or not.

These are the readers outside the zone of the key with 720 a second, after its first 20 s. The last column is the chance of a stale answer under placed IDs at the worst round trip, if quick liars choose the group and every honest lister has named another.

| Rule | p50, ms | Over 700 ms | Packets | Stale |
|---|---|---|---|---|
| No shortcut (a key with 800 a second) | 493 | 6.0% | 132 | 8.3 ± 0.7 × 10⁻⁶ |
| A lister who is asked again has used up that much of its time. The lookup lasts longer if most listers contradict the shortcut | 401 | 1.3% | 95 | **3.9 ± 1 × 10⁻⁵** |
| It lasts longer for each lister that the shortcut lacks of 12 | | | | **1.5 ± 0.7 × 10⁻⁵** |
| It lasts as long as without a shortcut, unless 13 gave that | | | | **1.2 ± 0.6 × 10⁻⁵** |
| No least length. A lister who is asked again is not charged for 0.6 of a wait | | | | 9.6 ± 3 × 10⁻⁶ |
| **The same with 0.9 of a wait** (a6b6cbdf) | 500 | 3.5% | 97 | 5.6 ± 0.7 × 10⁻⁶ |

**So the packets are saved, and the 90 ms that 4e22aeeb's message claims are given back.** My estimate of the risk was 40 times too low. It lies with the one reader in 400 who has ten lying listers.
Its few honest lists then take two round trips each, and leave their members no time. Only 12,000 trials or more showed it clearly. The usual 1,000 gave 2 ± 1 × 10⁻⁵, which the test lets pass.

    go test -v ./internal/dht/lookup -run 'PlacedIDs/astray:true' -trials 30000

`lure` now gives shortcuts for every key. Among 22,000 peers with quiet keys, and all Sybils luring from links of 10 ms, all 17,037 lookups were right. The p99 was 888 ms with 109 packets, against 881 and 108 at 368544a6.

A flash crowd's first four seconds are no better: a seventh to a quarter of its readers take over a second, while the groups open.
Cautious listers [once let a large key's home collapse](hot-keys-sooner.md#what-failed), so that crowd was run again. Its p99 was 4.1 s in the first 6 s, and 0.9 s in the next 10.

## `worst-sybils` and `as-deployed`

Neither gained, and each was traced once.

- In `worst-sybils`, cut as in [docs/results.md](../docs/results.md), the p99 was 1.6 s. Three quarters of the slowest 1% were three popular keys whose homes are dense by chance. Their readers visit two salted homes, often two more, and only then send their follow-ups, which is four waits in a row.
  Leaving a salted home as soon as its lists show it to be too dense would save about one. That was not built.
- In `as-deployed`, with 20 s measured, the p99 was 1.48 s and a lookup took 60 kB. The page alone has a p99 of 1.11 s. Two fifths of those readings had no extra round at all, and the rest a follow-up or a close election.
