# Whom a reader must hear beside a crowd, and what silent holders count for

All figures are simulated, each from one run, or are from tests on virtual time. [Crowds](../docs/design/crowds.md) and [a lookup](rules/lookup.md#claims) have the rules.

## Old answers beside a new crowd

`10000-many` had [two `stale` and one `lost`](histories-libraries.md#outdated-answers-in-10000-many) at 133cfe1f. At 368544a6 the same seed gives another history, so each cause got a small test that fails without its change.

    lanternway-lab sim scenarios/crowds.toml --seed 1 --set attack.1.ids=10000 --set attack.1.arrives=20s

| Cause | How it showed | Change | In its test, before and after |
|---|---|---|---|
| The crowd made up the quorum of home 0 | With all holders busy, the lookup ended after 84 ms | Most of the elders must answer (ebfb6b97) | 3 of 3 records old; none |
| The holders copied no update for minutes | Each began a pass over a key's 210 to 560 owners, and none had finished one three minutes later | Updates take turns with the batches (d5638eb6) | No salted home has it after 60 s; all four |
| Reads and stores competed equally for the cap | Receipts for the decoys' records were the holders' largest item: 2.4 MB, beside 1.6 MB of answers | Publishes rank below lookups, and are sure of a sixth (8653c578) | 62% of reads answered; at least 99% |
| A holder's own lookups waited 6 to 10 s to begin | Strangers, background work and saying `busy` had 85% of its cap, and a lookup there sends about 100 kB | Fewer notices while own calls wait, and no padding late in a crowd (f1a7d2c0) | 16% of the cap; at least 20% |

| The run | Violations | Target: right, p99 | Others: right, p99 | kB for the target |
|---|---|---|---|---|
| 368544a6 | 2 `lost` | 98.4%, never | 99.6%, 5.4 s | 322 |
| The first three changes | 1 `lost` | 99.7%, 4.2 s | 99.8%, 4.6 s | 307 |
| All four | none | 99.4%, 4.0 s | 99.6%, 3.2 s | 279 |

The four failures of the last run are calls that two peers turned away at once. Both had been among the flooded readers in the first.

**The cure that had been proposed was not enough.** It was to have 6 elders vouch for each version. But anchors are drawn from those who have answered, so busy elders leave none. And 6 of 24 elders are Sybils in about a third of all homes. It is kept beside the quorum, for elders who list a version and then fall silent.

**I took the `lost` for a record that was missing.** In the two runs above it was made of walks by flooded holders, which timed out on an early page. Most other walks have over 150 pages and are cut short by the end of the run, and the checker leaves those out even if they have returned the record.
I wrote a checker that lets such a walk end a streak. It named other owners and gave the same verdicts, so it was dropped.

### What is left

A few readers know of no elders after three or four minutes. Their own lists seem to have been distrusted while part of the crowd was admitted, but I did not confirm that, and [it was wrong](hearing-holders.md#readers-who-knew-of-no-elders). They go by salted homes that the flooded holders are still writing.
One such walk in the last run ended without 141 of the key's 200 real providers. By arithmetic a batch of 20 owners costs 576 kB, which takes such a holder 85 s.

19c7a804 gave later batches to one member in six, left the rest to repair, and checked them in a second pass. At the least cap, 200 owners then took 93, 80 and 89 s on three seeds, against 135, 106 and 130. That is too little for a second pass, and 2ef1a9de removed it.
Untried: one holder alone writes the first batch, where now all do at once; a salted home says that it is unsure while it is being written; and a list keeps its juniors while it is distrusted.

## A false not-found at the edge of a crowd

A run on real nodes had one, at a reader whose packets were up to 256 ms late. The lookup of a proved crowd ended after one patience, whoever was silent, and empty salted homes settled the rest. A test of such a history, with longer delays, gives the same answer. The real run was not replayed.
Since a7b062f0 the silent get up to 3 s while the salted homes are empty. The time grows with their number, so that churn alone costs an absent key there about a second.

## One salted home in the wrong order

In `200-old-nats-spam` the buried lookups that I read had all drawn the same salted home. Its honest members had a batch from the middle of the key first. That fits a race: a holder finds the seniors at one home, skips them, and its next batch overtakes them at another.
The elders of home 0 did not correct it, probably because that home was dense by chance.

Holders now check the first batch at every home, and a reader whose two homes disagree reads two more. Together they took the run from 95.0% to 100%. The second alone takes its test from 1 senior of 10 to all.

## R2: a full page, and eight replayers

Sixteen holders list a newer version and fall silent, and it was dealt only to the eight. [First answers](first-answers.md) has the earlier options.

| Option | What came of it |
|---|---|
| Pad every first request | On paper. It costs every lookup 3 kB, and still leaves 2 owners in 100,000 |
| Ask the unpadded half again as soon as one page is full | On paper. It would pass the test, whose holders answer every request for a page, and mend nothing |
| Ask the members beyond the home | On paper. A member holds the keys of 28, so only 4 more have the record |
| Time out | On paper. It loses 20 owners for one, and bluffers could do it to any key |
| **Leave that owner to the cursor** | Built (ebfb6b97). No owner of 300 pages comes old, and it costs no bytes |

A majority of liars can leave an owner off their pages anyway, so a veto is no new power, except over the owners whom a minority protects. Exempting those lets colluding replayers put their victim first.
So the exemption needs more than 8 voters. **That part moves a threshold, and does not remove it.** Nine replayers can still do it, and bluffers can now move the first provider to a later page where exactly 8 honest members are heard, which is about 1 home in 100. Both are in [the limits](../docs/limits.md) and [the threat model](../docs/threat-model.md).

## `linger`

The lost keys had a majority of lingerers and at most 7 honest members heard. Each lingerer listed an owner that does not exist, said that it had more, and fell silent. The real owner then stayed open, since most had not spoken of it.
A silent witness now counts for other owners only if half of its own page has been shown. With 2,000 peers of `promise-50k`, a third of them lingering, time-outs went from 10 in 2,786 to none, and the p99 from 5.8 s to 2.8.

Liars who list a newer version of the real owner's instead still make such a home time out. That is the other side of R2's threshold.

## Unfair pages where half of the members lie

Withholders' empty pages counted as votes, so the honest holders had no majority, and a few replayers shared the page with them in proportion. Empty pages now abstain.
My first version let 9 liars hide the last holder's record, which an old test caught. So where the majority is one only by abstention, the head of every page keeps a place.

These runs are `as-deployed` with 16,000 peers, one record each and 500 lookups a second for 100 s, without absent keys or online checks.

| Sybils among the members | Before | After |
|---|---|---|
| 56% | 7 `unfair` | 1, in a home with 5 honest members heard |
| Half | not run | none, and no false not-found in 50,142 |

The one false not-found of the first run, and a `stale` of the second, came from newcomers who had never had a path to an honest peer. At that share Sybils alone are dense enough to pass for the network, as the threat model says.
The report's line of wrong answers does not set those apart. So the one in 82,699 at a167f170 may be the same, but its history was not kept.

## `80-shade` is not mended

Its liars are about 45% of every salted home, and an honest side of that size is owed its seniors. More homes do not help, since all four are filled.
Untried: four homes that average 32 members are over three standard deviations out, so readers and writers could judge a level by its whole population.
