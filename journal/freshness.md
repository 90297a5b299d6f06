# Freshness: many ways for the newest version to be heard

All figures are simulated.

## The problem
From 60 s after an update, or after the last healing, no lookup may return an older version. Sybils keep every old one, and honest
holders miss updates while they are paused, cut off or restored from an old disk.

## What there is
A reader takes the newest verified version, so one honest holder that has it is enough. [The settling rule](settling.md) is there to
hear one. These are there so that one exists:

- **Reconciling.** Neighbours [compare what they hold](repair.md) every ten seconds.
- **Mending.** A reader sends the newest version to the holders that showed it an older one.
- **Offering again.** When an outage ends, owners offer again what they saved during it, in case only Sybils took it.
- **Catching up.** A peer that has been away neither signs nor says what a key holds until it has reconciled with its neighbours.

Going back is a separate promise, and rests on none of them. A reader writes the highest number that it has seen to disk before it
returns the record. Holders keep a version until all before it have expired, and a number is at least the time of signing.

## Taking them away
`small-side` cuts 7% of 500 peers off for five minutes, with all the Sybils, under updates. Seeds 1 to 20 make 219,000 lookups,
nearly all of them from 60 s after the healing. At fef3376:

| Without | Seeds with a stale answer | Stale answers | `false_saved` | Packets a lookup | Upkeep B/s |
|---|---|---|---|---|---|
| nothing | 2 | 10 | 1 | 37 | 1,102 |
| mending | 1 | 26 | 2 | 34 | 1,109 |
| offering again | 0 | 0 | 1 | 37 | 1,060 |
| catching up | 2 | 28 | 0 | 37 | 1,115 |
| those three | 1 | 1 | 0 | 34 | 1,050 |
| **reconciling** | **8** | 54 | 0 | 37 | 820 |
| reconciling and mending | 12 | 63 | 0 | 34 | 778 |
| reconciling and offering again | 8 | 52 | 1 | 37 | 730 |
| all four | 9 | 46 | 0 | 34 | 731 |

Stale answers come in bunches, so the seeds are the better count.

```sh
git checkout fef3376    # and make the changes below
go run ./cmd/lanternway-lab sim lab/soak/testdata/small-side.toml --seed 1 --out out
```

| To take away | In `internal/peer` |
|---|---|
| reconciling, but for catching up | `maxQueued = 0` in `repair.go` |
| mending | `maxMends = 0` in `reading.go` |
| offering again | `mendOutage` in `outage.go` enqueues nothing |
| catching up | `Role` in `status.go` never returns `CatchingUp` |

## What that shows
**Reconciling does the work.** It is the only one whose loss shows, and it costs about 280 B/s here.

**I expected each of the other three to show as well, and none does.** Nor do they on `bad-night`, which passes without any one of them
and without all three. Twenty seeds cannot rule out a small gain, but that is all that can be said for them from these runs.

- Mending costs 2 packets a lookup here. No story test fails without it.
- Offering again is the dearest: on `bad-night` renewals cost 357 B/s with it and 65 without. It was added [for this very
  scenario](soak.md), together with joining afresh and handing copies on, and those may be what cured it. No story test fails without it.
- Catching up costs no traffic that shows. The scenarios owe nothing in the first 60 s after a fault, which is when it acts, and
  `TestAPeerThatComesBackCatchesUpBeforeItSpeaks` fails without it.

**With everything on, seeds 2 and 19 broke the promise.** They have since come to pass, and I never traced them. [Soaking](soak.md) lists what is known to fail.

## Catching up with whom
A peer used to ask ten neighbours, spread through its keys, and all the others only if most of the ten had restarted too.
[The audit](audit.md) kept finding peers that served without a record which one neighbour in their reach had. I mended the choice of
the ten twice. The third try, in which each one that failed gave way to the next nearest, was written before I saw that no sample can do:
after an accident any one neighbour may be the last to have a record. In a story test with one holder, ten witnesses missed it 6 times in 8.

Asking everyone is less code, and nearly free, since a neighbour that agrees costs one exchange. One run each:

| | p99 ms, ten; all | Repair B/s, ten; all |
|---|---|---|
| `promise-1k` | 595; 584 | 115; 116 |
| `bad-night` | 3,167; 3,225 | 631; 673 |
| `mass-failure` | 2,553; 2,633 | 312; 320 |

The audit's other cause was a newcomer that took 40 peers for 195, and so caught up on too few keys. While it has met far fewer neighbours
than it expects, it now waits for its first searches, which are samples of the size too. And a round is made again if the peer has meanwhile
come to be among the closest 20 to keys that it did not compare.

The audit still failed three seeds of four, on one node each. Two had counted neighbours who left during the round, so it now ends with a roll
call, which takes one round trip unless the silent matter. The third had taken 57 peers for 105, and each cell for two of them.

Then one seed of four failed, and asking everyone turned out not to be hearing everyone. A session stops after 6 requests without news, so
that a liar cannot keep it going, and a neighbour who is behind in many parts looks like such a liar. In a unit test it missed that
neighbour's one new record 20 times in 20. While catching up, a session now has credit for every part, and repeats what is late. My first try, a
fixed 34, missed 7 times in 20, since a part that was just too large to pull was split in 16.

That work showed one more fault. A peer that strangers reached before it had joined never announced itself, so some neighbours did not
know it a minute later. Of 40 networks of 30 to 69 peers, 19 had such a gap, and now one has.
