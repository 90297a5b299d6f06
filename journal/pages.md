# Pages: who is on the first one

All figures are simulated. This decision is not finished: see [what is open](#what-is-open).

## The problem
A first page has 20 owners, and anyone can sign a valid record for a key. The first core ordered owners by date or by tag, which owners choose. Once a key was popular its real
provider was on one first page in ten.

## At a holder
Half of the page goes to the owners held longest, and half by a hash that the reader salts. All by seniority would give a latecomer no chance, and every reader the same 20 providers. All by
lottery would let spam bury a provider who was there first.

A Sybil with a fast link got a new key's first Store, and had its accomplices' records on the honest holders before the publisher's own arrived. Success fell to 96%. Ordering by the record's date
does not help, as an attacker can backdate, and nor does preferring records that their owners sent, as accomplices can send their own. So the publisher sends a hash of the record half a patience
ahead. That costs a first publish about 25 packets and 160 ms.

## At a reader

| Rule | Against 5 liars of 24 | Against a lying majority |
|---|---|---|
| The median place among the replicas (until e9b852e) | they get no place | they veto a verified record. Chance gives them 0.6% of homes, and an eclipse any home |
| Priority *p* / *k*² | one place | a fifth of the voters keep their first choice. 110 IDs left the target 40% success |
| *p* / (*k* × max(*k*, voters − 24)) | one place | about 7 honest voters keep theirs against 100 |

A reader cannot tell a lying minority from an honest one, so any rule that protects the one gives something to the other. The median with one reserved place would give 11 liars of 24
one place where this rule gives them 8, and 13 liars 19 places where it gives them 12. I chose the rule that degrades evenly.

## What is open
**worst-sybils with `decoy` has about 71% success.** Nearly all the failures are on keys with more than 10 real providers. The checker fails a full page if any attacker's record has taken the place of an honest one.
No design can meet that and also give a latecomer a fair chance, since 20 early honest owners look exactly like 20 early attackers. An independent review agreed, and proposed this rule for the checker, which has not been changed:

- Honest owners among the ten oldest always appear.
- Attackers get no more than their proportional share of the rest.
- Records that no honest holder has get at most one place for each fifth of the home.
- `lost` follows the cursor for every other owner.

Seniority is also each holder's own note, and repair does not carry it. A partner's word for it cannot be taken, since the lies would spread from one newcomer to the next. A new holder could inherit it by the reader's election.
