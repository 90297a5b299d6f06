# Eclipse: a ladder of homes, and packs that count as one

All figures are simulated unless they say otherwise.

## The problem
The attacker has 10,000 IDs wherever it wants them. With records on the closest 20, a hundred of them made 94% of a key's lookups
stale, while every publish reported success.

## Options
One target among 10,000 peers with 20% Sybils, about 580 lookups each; `docs/figures/sweep eclipses` makes the runs.

| Right answers; packets a lookup; p99 | Commit | tight, 100 IDs | tight, 10,000 | region, 1,000 |
|---|---|---|---|---|
| the closest 20 | 63a9bfe | 6%; 87 | 5%; 95 | 99.8%; 89; 5.8 s |
| ask the whole radius | df00ff6 | 100%; 364; 2.9 s | 100%; 7,036; 5.7 s | 100%; 1,336; 3.5 s |
| **packs count as one, then the ladder** | 62317b0 | 100%; 100; 1.1 s | 100%; 100; 1.1 s | 100%; 154; 1.3 s |

[The results](results-first-core.md#eclipses-from-10-ids-to-10000) have the plots. The closest 20 survive `region` here because its IDs come after the record was saved, and these runs are too short for an update to
fall due. The whole radius is never wrong, and costs a request for each ID that is named to it.

## Why this one
- **A tight pack needs no ladder to be read round.** A table gives a crowd the cells of the key space that it covers, and a tight pack
  covers none to speak of. So paths arrive at honest peers, who name a packed neighbour one time in twelve. Only the writer must deal
  with it, since the closest 20 are then all hostile, and it also writes to the honest peers around them.
- **A crowd that covers the home** does take its cells. The key then also lives at salted homes, in levels of 4, 16, 64 and 256. Each
  home costs the attacker over a hundred IDs, so 10,000 run out first. Holders lift a record whose owner has left.
- **A reader leaves a level only when the writer cannot have stopped there**, since what lies above may be old, or planted.
  `TestAReaderMeetsTheNewestVersion` draws 20,000 ladders to check that.

Three fixed salted copies were not built: by arithmetic, four times the IDs take them all.

On 1,000 real honest processes, all 3,565 lookups of a key under a tight eclipse of 10,000 IDs were right (40fcb5c; `scenarios/eclipse-1k.toml`).

## What it does not stop
Neither mechanism sees IDs that are too thin to be a crowd. [The adaptive attacker](adaptive.md) found that at once, and
[shadows](shadows.md) has what was done about it.
