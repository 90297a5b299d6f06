# Saving during an outage

**The problem.** In `peak-failure` the p99 of publishes was 1.4, 24 and 3.8 s on three seeds. With 40 of 80 honest members off, some publishes were only findable. All figures here are simulated.

## The slow publishes

A trace of seed 76 had four. Their eighth signers stood behind 13, 12, 12 and 16 silent members. The promise allows 12, and we allowed 11, so all waited 22 s in case the silent were only slow.

| Option | Result |
|---|---|
| Wait 3 s, as readers do | Not built. `TestAPublisherDoesNotPassOverAHomeThatHasJustBecomeSlow` has members who answer after 20 s, and "saved" would be false |
| Discount the silent by the share of polls that are known to be dead | Reckoned, and not built. With 32 polls and a risk of 1 in 200 it allows 13 in place of 12, and only from 25 s after the outage |
| Ask the signers who is gone | Not built. Where the honest are slow, the signers are the Sybils |
| Allow 12, if one of them is silent after three tries | Built. The spare place was for a member whom nobody lists. Breaking the promise now takes such a member, and that all the silent are only slow |
| Remember whom we have waited out | Built, [for renewals](lapses.md). It helps the second publish near a home |

| Seed, for 91 s with 3 records a peer | 76 | 77 | 78 |
|---|---|---|---|
| The p99, in ms | 1,554 | 1,952 | 1,739 |
| Publishes of about 580 that waited 22 s | 1 | 1 | 1 |

Seed 77 is from before the next change. Before any, seed 76 had a p99 of 1,704 ms and four such publishes, so the gain is in the margin: six would set the p99.

**It is still missed on some seeds.** Among 1,000 nodes, seed 8123 had 7 of 699 publishes that took over 5 s, most of them 22 s.

**A fault that this showed.** The last round ran on to the deadline of 25 s, which left no time for a census. So on seeds 76 and 78 one publish failed as outnumbered. The round now ends at 22 s, and all are saved.

**What no design can do.** Thirteen dead members and thirteen whose replies take 20 s send the same datagrams for 20 s. Between 1 publish in 600 and 1 in 100 still waits.

## Half of the members off

A write needs so many signers that they are not all Sybils: 14 where half answer. A home then has about 12, and the lookup asked further out only if fewer than its own quorum had answered. It now also does so while the signers are too few, if the rings have enough members to help. The bar is unchanged, and all 160 publishes of the test are saved.

Once 55% are silent nothing is saved among over 32 members, since [readers rely on that](split.md). Half off, beside an ordinary day's 15%, is beyond that line.
