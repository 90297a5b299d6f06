# What it takes to say "not found" after an absence

[The design](../docs/design/absence.md#whose-word-counts) has the rule. Figures are simulated and from one run, unless they say otherwise.

## The problem

[The rule for absences](absence.md) left four wrong answers. One liar's word ended the doubt about lapsed members, and so did it a lost founder's. Under 8 missing members left no doubt, though they can save records with newcomers. And a liar that had handed over an accomplice's record spoke for all silent holders.

They had one cause. The rule used one threshold for two questions: whether the records that a member has are the latest, and whether there are no others. The first must go by one member's word, since a last survivor's record has to be settled. The second need not.

## The rule

The old thresholds now decide only about records. "Not found" needs every missing member heard out, or a testimony that liars cannot give by themselves. One function, `testimony.credible`, decides that for the lapsed, for the end of a gap and for a lineage. `backed` is deleted: on two soak seeds it changed under 0.1% of the lookups.

| Threshold | Why not |
|---|---|
| One member, as before | One liar is enough |
| More than the missing | Under churn the lapsed always outnumber the listed |
| 8 who stand near the key | After a night with nine in ten off, no home has so many, and the whole network would doubt for 48 hours. This was reasoned, not run |
| **8 anywhere, a quarter of the known, a voucher, or most bootstrap peers** | Chosen. A founder that is always on keeps a club answering |

## What it costs

These are the same soak seeds on 5b9b1e60, and with the rule on top. The simulator's nodes have no founder or link's maker to ask, which would spare a club most of the cost.

| Seeds | Build | Failed | Wrong answers | Lookups settled | Shown within 5 s | Absent keys answered | Publishes saved |
|---|---|---|---|---|---|---|---|
| 40 fresh clubs from 2003000 | Before | 4 | 1,229 | 91.8% | 96.2% | 83.1% | 67.6% |
| | After | 4 | 1,207 | 91.4% | 96.2% | 76.3% | 67.6% |
| 26 fresh seeds from 7000, with up to 60 peers | Before | 1 | 45 | 94.8% | 94.2% | 66.8% | 89.4% |
| | After | 1 | 32 | 94.8% | 94.1% | 66.7% | 89.3% |

Both were run before answers said that their records are current, which is below.
On 51 clubs from 2000000, which were used to build the rule, its first form took the wrong answers from 345 to 98, and the absent keys answered from 81% to 76%. Seeds 2000055 and 2001089 pass.

The worst fresh seeds are 2003007 and 2003008, which have no liar. Under a fifth of their members stayed on, and churn took some of the rest for good. Absent keys then fall from 78% and 68% to under 4%, and by the rule stay so for 48 hours. Those who stayed look like a fifth of liars.

The cost falls on keys without records, withdrawn ones included, in clubs that are all off at times. A club whose members never all meet does not say "not found" until somebody stays on. That is why `forget` came with the rule.

The package has about 6,670 lines without its tests, against 5,624 at 48d5d43a. This rule and `forget` added about 300.

## What is left

Eight witnesses were enough at any size, so a fifth of liars vouched for a club of 40 or more. That was nearly all the denials in the fresh seeds above. [witnesses.md](witnesses.md) has the cure, and what it leaves.

## What failed

- **Keeping the absence open while a member only may lack records.** Its time of completeness then stood still, so a restart of five seconds counted as the whole night and made records unconfirmed. The disk now has two times.
- **Asking for a credible testimony about listed members too.** Members stayed unsettled for longer, others could not count on them, and seed 2000001 had two records unconfirmed for over a minute. The outvoted now count with the lapsed instead.
- **Waiting for routine sessions.** Once every member had to be heard out, only 6 of 33 were sure five minutes after the last had come back. A member in doubt now asks those who are back, and all 33 were sure within three.
- **Letting a newcomer count for itself.** It knows of few lapsed members, so 4 liars of 14 passed for a quarter (seed 2000046), and one that had met its own few stopped heeding the rest (2000036).
- **Saying only "unsure".** Readers then stopped counting such members against liars who pose as having been away, and settled lookups fell from 99% to 91% in seed 2003037, and from 94% to 73% with other dice. An answer now says that its records are current.
- **Waiting for every lapsed member to be heard out.** One liar that had lapsed, came back and owed for ever then kept a club in doubt for 48 hours, which the scenario of the mutant `endless-debts` showed. It now has 32 minutes. A liar that stays away still does so, like any leaver.
- **Counting those who repeat a warning against it.** Twelve newcomers then outnumbered the eleven who had warned them, and denied a saved key. That showed only when another change shifted the timing of its test.
- **A liar could backdate the end of a gap** by 48 hours, and so end the doubt with one word after all. That was found by reading.

## Smaller faults

| Fault | Cause | Cure |
|---|---|---|
| Seven of 54 members on old disks signed after 22 s | The holder deals in the order of keys, and had not reached theirs. Counting what others passed on did not help, since nobody near had anything yet | The member reads one record that the holder says it owes. That is proof, at any size of store |
| Members who had begun to sign stopped again at a second fault | Only newcomers were exempt from going back | All are. Their records stay unconfirmed meanwhile. In three simulations of two faults it happened once before, and never after. The real run was not repeated |
| A lookup in the first seconds after a night was unconfirmed, on 7 of 16 seeds of its test, and on 5 before the rule | The first members began to serve before they had met the rest, and said that their records may be old | One that misses a quorum waits out its first 6 s, as one that hears nobody did. All 16 pass |
| Seed 2001089 | A reader took two liars of three members for a quorum after one lost request | Among under 8 members it tries each that is not known to be gone |
| A founder on a first day's disk image | Seals replaced the check of its addresses, and an image has a valid seal | That check is back |

## Histories that look alike

In each pair the node gets the same datagrams and has the same disk. Each row says what the other answer would break. [A second reader](test-changes/checked-since-676ef0fa.md#the-limits) found that most of those which end in "not found" are bugs, and not limits.

| Row | One history | The other | The node |
|---|---|---|---|
| recent-images | Nine of 12 go back to images from two minutes ago, and the three with the update are off | The power failed, nine are back, and three are gone. A doubt would keep every record unconfirmed for 32 minutes, against the first and fourth promises | Settles |
| What is left of unknown-signers | The one missing member saved an update with newcomers, or did so within 12 minutes | It has left. Unconfirmed records would last 48 hours after each night, or 32 minutes after each restart of all | Settles records. Says "not found" only after a short absence |
| The same, at a lone server | Its line was down, and its few members found seven newcomers without it | Its members were asleep. It would time out on every absent key, every day | Says "not found" |
| What is left of one-liar-vouches | Over a quarter of a club lie that they stayed, or the maker of a link does | They did stay, and one member has left. The club would time out for 48 hours after each night, though its founder is always on | Says "not found" |
| The same, for a lost founder | Two liars are over a quarter of its island | Its two friends are back. They would time out for 48 hours | Says "not found" |
| What is left of first-day-image | The image is at its old address, or holds a client's record, and no member calls | The founder is still the only member. It would time out for 48 hours after each restart, or each new address | Says "not found" |
| leavers-keep-doubt | Eight members have left for good | They keep other hours, and have saved an update. A settled answer would be wrong | Waits, until `forget` |
| All folders are moved, and one member has left | Nine folders were moved | They are backups from before an update that only the tenth has. A settled answer would be wrong | Waits, until `forget` |
| giver-dies | A member dies while others pull its unsaved records | It pauses, and it saved them behind its line with one housemate and six liars. "Not found" would be wrong | Waits until it is found silent, for 18 to 30 s |

## Upgrading a young community

`TestUpgradingFromEachRelease` failed now and then, mostly for 29c9538. The first guess was the rule of this page, but every member's count showed that it did not know when it had left. Earlier releases mark a newcomer's store for 10 minutes, the migration takes a marked store as never complete, and in some runs the founder's had the mark too. Nobody could then vouch, so the one member that had left kept the rest in doubt for 32 minutes.

Ignoring the mark everywhere had been tried, and loses the doubt of a newcomer that is upgraded in the middle of a hand-over. Now it is ignored only at a member that has no bootstrap peer, where the earlier releases did not wait for a silent member either. Its word settles the others. A founder that has since been given bootstrap peers still waits, if its community is under 10 minutes old.

A first attempt also asked that the member hold no edit from before it came. The real test still failed once in 15 upgrades: the second member can sign before the founder's first round ends, and some programs' edits are dated a week back. Without that condition, 36 of 36 upgrades passed under the race detector on four overloaded cores, of which 12 were from 29c9538. Before the cure, 4 of 4 from that release failed there.
