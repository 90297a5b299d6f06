# How many witnesses are more than the liars

[The design](../docs/design/absence.md#whose-word-counts) has the rule, and [testimony.md](testimony.md) the one that it adds to. Figures are simulated, and from one run each.

## The problem

At 145693c1, 4 of the 40 clubs from seed 2003000 had wrong answers, and 1 of the 16 seeds from 7000 to 7039 that have up to 60 peers. Each wrong answer was a denial while liars answered and no honest holder could. The checker excuses none of them. The causes were traced by printing each member's tally at the end of its absence.

| Seed | Before | After | Cause | A limit? |
|---|---|---|---|---|
| 2003021 | 683 | 0 | Eleven liars of 55 spoke for a shift. They were also most of some members' bootstrap peers, and each member that believed them became a witness | No |
| 2003038 | 510 | 3 | Eight liars were a fifth of the peers, but over a quarter of the 30 members. The 3 come within 5 s of the return, and were not traced | No |
| 7015 | 63 | 0 | Not traced | Unknown |
| 2003025 | 6 | 0 | Newcomers join while only liars are on, or a reader is in a partition just after its return. A first form of the rule had 7 | Perhaps that of nodes with no path to an honest holder |
| 2003033 | 1 | 0 | A partition, just after a return on old disks. Not traced | Unknown |
| 77241, which is not among those | 1,148 | 0 | Members on empty disks list only 19 to 21 of 36, and 6 of those lie. They miss 4 at most, and one misses nobody. A first form of the rule changed nothing | No |

Other changes came in between the two columns. Only the first two rows are known to be mended by this rule, and the rest may pass by chance.

## The rule

A tally at one point overstates the liars, who claim every key while an honest member speaks for its own. The second test counts the whole neighbourhood. It leaves out those who had lapsed before the member last had no doubt, since under churn they outnumber everybody.

| Step | Denials in 2003021 | In 2003038 |
|---|---|---|
| Before | 683 | 510 |
| Witnesses must outnumber the missing, or be a quarter of the neighbourhood | 683 | 510 |
| It takes a third, and only a voucher or all bootstrap peers are exempt | 304 | 7 |
| A newcomer takes each warning for a missing member | 26 | 7 |
| A reader in doubt asks for as many replicas, up to 16 | 0 | 3 |

## What failed

- **Counting only the witnesses in the neighbourhood against the missing.** Among 150 members with 30% churn an hour, 80% were off for 40 minutes. Answered absent keys fell from 58% to 3%, over the night and the morning together. A member had 6 witnesses in its neighbourhood and missed 13, but had heard 23 who held its keys. Those count now, and 58% are answered again.
- **Calling it a shift only if over a third are missing.** Seed 2003038 misses about a third, and kept 504 denials.

## What it costs

In the two mended seeds, answered absent keys fall from 86% to 73% and from 93% to 67%. In seed 2003025 they fall from 66% to 8%. All its honest members were off together under 57% churn an hour, so only liars had stayed on. In all three the earlier answers probably rested on their word. The stricter first form was run on 24 of the 40 clubs: 75.6% of their absent keys were answered against 76.4%, and 91.2% of their lookups settled against 91.1%. It had one denial in seed 2003000, during a partition of 10 peers, which was not traced. The builds before and after it have none there. The last form has not been run on all the clubs, nor on fresh seeds.

A doubt of up to 48 hours now also comes where under a third stayed on, and as many or over a third have left for good. Before, it took under a quarter and under 8. That follows from the rule, and was not measured.

## What is left

A shift that is smaller than the liars looks like a few leavers after a night, and one that had lapsed before the member's departure is not counted. Liars speak for both.

The time-outs of seeds 2003007 and 2003008 are unchanged, with 2.2% and 3.2% of absent keys answered. A member that was away hears the same from a fifth who stayed as from a fifth who lie. Only one that stayed on itself knows better. As a reader it could go by its own store, which would help under a quarter of the readers. That was not built.
