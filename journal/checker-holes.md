# What the checker let pass, and two seeds that it wrongly failed

All figures are simulated.

## The problem

An independent check took a passing history, turned one right answer into "not found", and judged it again. Two such histories passed: one with the denial 30 to 59 s after the save, and one with it in a partition, for a record
that had been renewed before the cut. Fourteen kept seeds were also marked "Open", which excused any number of losses, old versions and denials. And seeds 119 and 254 denied saved keys without anyone knowing why.

## A denial counts from the save

The first minute had been excused because promise 3 allows an old version for that long. But promise 1 has no such minute, and only a hot key's caches need one.

| Option | Verdict |
|---|---|
| The core says whether caches gave the answer | Not built. A real node does not tell its caller, and a node that wrongly used caches would excuse itself |
| **The checker sees from the history whether the key may be hot** | Chosen. It takes 192 members and 30 lookups within a second, which is half the node's rate. It works for real runs too |

## A partition excuses only what looks alike

The old excuse asked only whether a partition lay between the reader and the owner. It was granted even to a reader that was cut off from everybody. It now takes both of these.

- **The reader's side has no live version.** The history has no lines for renewals, so they are inferred: a running owner always has a third of the lifetime left, and any version that a reader saw before the cut counts as well.
- **Those beyond look like members who have left.** That is so if they are at most a third, or may have lapsed. A fifth of the members may be Sybils who fall silent at will, churn adds more, and absent keys must still be answered then. The line was first drawn at a half, and moved once readers compared the silence with what is usual.

## Unconfirmed records

They are judged as records, but for freshness. The hard part is `lost`. If they always counted as found, a node that never settled anything would break no rule. If they never did, the wait after a night would count as a loss.
So they count where most of the home's honest members have started or woken within a lapse. Members who have left do not count as away, since that would excuse an unconfirmed answer from a last survivor.

## Seed 119: the lab's fault

Every honest signer of the live version had lost its disk, and its owner did not renew. The checker excuses that, unless the simulator says that an honest peer still holds the record. The simulator counted any version, and
the holders had the one before, which had run out. It now counts only live ones.

## Seed 254: the settled start's fault

Clocks were up to 163 s off, and records lived for 155 s. A node makes up for that: it compares clocks with other members before it signs, and a slow owner signs for longer. But a settled start gave each peer 16 made-up polls that agreed with its own clock.
An owner that was 141 s slow thus signed records that lived for 14 s, and readers who took all clocks to agree did not doubt them. With the true offsets the seed passes, and so do nine other seeds of its scenario, both settled and grown.
From 4 to 12% of their lookups still time out, since a reader with a fast clock may not return what has run out by that clock.
