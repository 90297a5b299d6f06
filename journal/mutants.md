# Mutants: does the lab notice a weaker node?

All runs are simulated. The seconds are real.

## The problem
A review weakened the node by hand and found that the lab's main scenarios still passed. A node with no expiry check, no repair or
no rollback guard passed `promise-1k`, and so did one with a third of the paths. A pass therefore said little about those defences,
just when the core was about to be rewritten.

## Options
- **Switches in the node** are the easiest to write, but would ship code that turns the defences off.
- **Patch files** depend on the lines around each change, and need a copy of the tree.
- **Exact text replacements through `go build -overlay`** were chosen. The whole list is one short file, and a test that takes under
  a second says when it has gone out of date.

Every mutant is caught by a scenario, even where a unit test would be quicker. Unit tests are replaced together with the core that
they test, while a scenario sees only calls and their answers. Each mutant also names its symptom, so that a run which fails for
an unrelated reason is not a catch.

## Results
`make mutants` took 2 min 47 s on 8 cores of a busy shared machine, from an empty build cache. The node is that of 4aabb97. The seconds
include compiling, and the unmutated node's run the first time that a scenario is used. Seeds 2 and 3 catch all eight too.

| Mutant | Scenario | Symptom with seed 1 | Seconds | Earlier tests that catch it |
|---|---|---|---|---|
| `first-answer` | `old-versions` | 4,921 stale answers in 36,076 | 31 | 6 |
| `third-of-the-paths` | `old-versions` | 66 stale answers | 9 | **only 6 of the soak's saved seeds** |
| `four-receipts` | `publishers` | 143 falsely saved records | 8 | 6 |
| `no-signature-check` | `forgers` | 2,534 forged answers | 5 | 3 |
| `no-expiry-check` | `expiring` | 769 expired answers | 7 | 3 |
| `no-rollback-guard` | `cut-off` | 42 rollbacks | 8 | 3 |
| `no-repair` | `turnover` | 24% of lookups succeed | 73 | 7 |
| `no-salted-replicas` | `eclipsed` | 78% of the attacked key's lookups succeed | 17 | **none** |

The last column counts failing tests in `internal/{peer,lookup,marks,offer,record,repair,ladder,keeper}` and `lab/{sim,attack}` at 4aabb97.
The two mutants that passed all of those were also run through `lab/soak`. The long scenarios of `make scenarios` were not tried.

## What failed
The first scenario for `no-salted-replicas` was a tight eclipse, and the mutant survived it: every lookup succeeded, with up to
5,000 attacking IDs or up to 3,000 honest peers. Routing tables admit few IDs from one tight cluster, so lookups reach the honest holders
around it without any salted replica. The adaptive eclipse with 1,000 IDs did not catch it either. It took 3,000 IDs spread over the
key's region, helped by 20% Sybils.

`third-of-the-paths` gives a wrong answer only about once in 500 lookups, even when nearly every key has an old version and every
Sybil serves it. That is why its scenario makes 36,000 lookups. A milder weakening would need a longer run.

## On the grid of members
The core was then replaced, and the list with it. Seed 1 catches all twelve, in about 6 minutes on 5 cores of a busy machine.

| Mutant | Scenario | Symptom |
|---|---|---|
| `first-answer` | `old-versions` | 3,444 stale answers |
| `no-patience` | `fast-replayers` | 186 stale answers |
| `third-of-the-paths` | `two-zones` | 26 stale answers in 36,000 |
| `no-last-phase` | `last-holder` | 74% of lookups succeed, against 99.7% |
| `no-crowd-proof` | `false-crowds` | 258 packets a lookup |
| `no-salted-replicas` | `eclipsed` | 4% of the attacked key's lookups succeed |
| `four-receipts` | `publishers` | 143 falsely saved records |
| `no-signature-check` | `forgers` | 3,799 forged answers |
| `no-announcement-check` | `forgers` | 78% of lookups succeed |
| `no-expiry-check` | `expiring` | 757 expired answers |
| `no-rollback-guard` | `cut-off` | 42 rollbacks |
| `no-repair` | `turnover` | 13% of lookups succeed |

Up to 10,000 members every peer lists everyone, and a lookup has no paths to cut, so `third-of-the-paths` needed a larger network.
`no-salted-replicas` survived the `region` eclipse, which leaves the edge of a home to honest members, so its crowd now covers the whole home.
`last-holder` was first written with a fifth of all pairs blocked. The real node then reached only 94%, because readers who got the record
through a relay still timed out. That was a weakness of the node. It has been mended, and the scenario has its 20% again.

## After the fixes
At eed3192, seed 1 caught 17 of 21. Two no longer compiled, which `make test` does not notice, and `no-repair` ran out of time on a very busy machine. It was caught when run again. Each of the following was caught in a run of its own, and the whole list was not run again.

- `no-salted-replicas` overflowed a constant, and now sets a smaller one.
- `slow-is-dead` survived once it compiled. With 15% of the honest peers fast nearly every home had one, so its scenario now slows 94%. The budget for retries is a second defence, which it now removes too. That gives 14 stale answers.
- `no-announcement-check` survived, since 99.7% of lookups now succeed in spite of it. They take up to 8 s, so its scenario now bounds their p99, and that is its symptom.
- `clocks-vouch-alone` is new, for [the island of fast clocks](bugs/clocks/x-fast-clocks-form-an-island.md). It gives 8 falsely saved records.

## The two that were made easier
Both have their old edit and their old symptom again. Neither is equivalent to the real node, and unit tests in `lookup` and `membership` fail on each. It was the scenarios that had become too mild.

- `slow-is-dead` has one edit, and 85% of the honest peers are throttled, as at first. They now read one packet in 2 s, where they read four, and there are twice the lookups. Seeds 1 to 4 give 4 to 8 stale answers, and the real node none.
- `no-announcement-check` must again take success below 99%. Its scenario `movers` has 1,000 peers, loss, blocked pairs, and half of the honest behind NATs. Seeds 1 to 3 give 98.7, 96.8 and 93.0%.
