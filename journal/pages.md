# Pages: who is on the first one

All figures are simulated. Unless a table says otherwise they are for `worst-sybils` with `decoy` alone, cut down to 2,000 nodes and
about 4,500 lookups, on seeds 32, 1 and 2. There a quarter of the members are Sybils.

## The problem
A first page has 20 owners, and anyone can sign a valid record for a key. The first core ordered owners by date or by tag, which owners choose. Once a key was popular its real
provider was on one first page in ten. Two things are promised: a provider who was there first stays on the first page, and one who comes later has a fair chance.

## What can be asked of a page
**Not that attackers displace nobody.** The checker used to fail a full page on which an attacker had the place of any provider who came before the attackers. Twenty early providers look exactly
like twenty early attackers, so a design that passed would give latecomers no chance. An independent review proposed [the rule that the checker now has](../docs/promises.md#success): the ten oldest owners are owed
their places by name, the other places must be drawn fairly, and the cursor must reach everyone. The old figure is still reported, as `undisplaced`. It is about 66%.

**Nor that every lying minority is kept out.** The review also wanted liars to get only one place for each fifth of the home, as long as they are a minority. But a reader who hears 11 members
against 10 sees the same thing whichever side lies. If the 10 are honest they are owed ten places, and if they lie they are allowed three. The review took lying majorities to be one home in a
thousand. With NATs, dead members and slow ones, liars were at least half of those heard in 2.1% of lookups. So the checker enforces that rule up to a quarter of the home, and reports the figure for
any minority as `unpadded`. No design below reaches 99.9% of it on all three seeds.

**Nor that every provider of a hot key gets readers in every run.** The first rule for fairness took each page for an independent draw. Caches share a few dozen draws among all readers, so a fair lottery failed it.
Weighing only the first page of each lottery was proposed, and a review turned it down: it missed a cache that is fair to its first reader alone, two lotteries in the place of four, and a single one with under 1,000 readers.
Each lottery now has the weight of one page, spread over all its readers. That is still less power than independent draws give: with 25 lotteries, attackers who are due half of the drawn places must take half as many again to be seen.

## At a reader
The reader holds an election among the replicas' pages.

| Rule | Success, % | `unpadded`, % | Honest first, % |
|---|---|---|---|
| Priority *p* / *k*² for an owner whom *k* voters have among their first *p* (†) | 99.12, 97.17, 94.42 | 77.9, 87.2, 86.3 | 98.9, 98.9, 97.9 |
| The median place, and a place for a fifth's first choice, as the review proposed | 99.91, 99.48, 99.30 | 99.8, 99.1, 99.1 | 98.9, 99.1, 98.0 |
| That, and a close election waits for the silent | 99.98, 99.91, 99.72 | 99.9, 99.7, 99.6 | 99.3, 99.9, 98.9 |
| The median, a fifth's first choice, and two fifths keep their seniors | 99.96, 99.96, 99.85 | 95.9, 97.8, 98.9 | 99.0, 99.2, 98.3 |
| **That, and a close election waits for the silent** | **99.98, 100, 99.93** | 99.3, 98.1, 99.3 | 99.3, 99.9, 98.8 |

(†) This row was measured before holders limited a subnet's share.

The first rule degrades evenly, and so is wrong on both sides: 11 liars of 24 got 8 places, and 11 honest holders got too few for their seniors. The plain median, which came before it, let a lying majority veto a record.
The rule that won uses the fact that a page has two halves. Only two sides can each be two fifths of a home, so both can have their seniors. The price is that such a page has no lottery. I would rather
lose a latecomer's chance in one or two lookups of a hundred than hide the providers of a key that has only a few.

Liars answer in time, so the members who are late are honest. Waiting for them once more when the two leading sides are within three to two adds about 100 ms to the p99. Waiting at two to one gained nothing more.

**Honest first stays near 99%, and is below it on some seeds.** What is left are homes in which the liars really are most of those who can answer, and no rule helps there. Asking the 28 holders and not the 24 members
of the home would, I estimate, remove a third of those, for another round trip. It was not built. With 50,000 nodes for 25 s on seed 32, success was 100%, honest first 99.2% and the p99 1,577 ms.

**In a dense home** fewer honest members are asked, so a first choice needs fewer voters. With 110 IDs that outvote the target of `eclipse-1k`, success was 99.92% under the first rule and 99.66% under the new one, until
members of a home that only the reader took for crowded were given one vote between them. Then it was 100% of about 1,200. The plain `eclipse-1k` has 100% too. The decoy heads the page under every rule.

**Bluffers** took a round of follow-ups each, since only a few claimants of a version were asked at a time. Now everyone who makes a minority's claim is asked at once, and a claim in answer to a follow-up must come with its record. With
`bluff` alone among 12,000 nodes the p99 fell from 1,615 to 1,074 ms. Among 25,000, where most lookups need listers, it is 1,871 ms. That tail is lookups that have had a last phase, and then give a silent witness a second try.

## At a holder
Half of the page goes to the owners held longest, and half by a hash that the reader salts. All by seniority gives a latecomer no chance, and all by lottery lets spam bury the first provider. Both are now mutants that the lab must catch.

**The race for a new key.** A Sybil with a fast link got a new key's first Store, and had its accomplices' records on the honest holders before the publisher's own arrived. An attacker can backdate, and accomplices can send their own
records, so neither dates nor senders help. The publisher sends a hash of the record half a patience ahead. With ten new keys a second, looked up evenly, it earns its 25 packets:

| | Success | Lost | Honest first | A publish's p50 |
|---|---|---|---|---|
| Without Reserve | 97.5% | 4 | 77.1% | 362 ms |
| With | 100% | 0 | 98.2% | 508 ms |

**New holders.** Repair brought records in order of tag, so seniority faded as the home turned over. `old-providers` replaces every holder five times.

| | Success | For the spam target |
|---|---|---|
| Each holder's own note | 59.5% | 40.7% |
| A poll of the home | 97.3% | 100% |
| A poll of all holders, and records that were stored on a peer before it was a replica are not taken for first | **97.8%** | **100%** |

That misses the scenario's 99.9% on its own seed, and seed 1 has 100%. The failures are one key whose holders began as 10 Sybils and 12 honest peers. Newcomers there believed the liars, and went on voting with them. Repair costs about 200 B/s more, at seven times the usual churn.

These lost on paper:
- *An age in each pulled record.* That is one partner's word. A quarter of the newcomers would take a lie and pass it on, until all had one.
- *A sample of 7 or 13 holders.* A holder that errs votes with the liars from then on. With 27% liars a sample of 7 errs 9% of the time, the next generation 18%, and the one after 29%.
- *The median age alone.* Liars can move it by the spread of honest arrival times, which is about a racing Sybil's lag. So the median place gives the order, and the age only the scale.
- *Polling whenever a record is pulled.* Liars who were a majority for a moment could then rewrite what old holders saw for themselves.

**One subnet.** The addresses in a record are only its owner's claim, and the sender of a pulled record is a neighbour. All that a holder knows is where the owner itself sent from, and the poll passes that on. One such source wins
at most three of the ten drawn places while others want them. Owners of unknown source count as one source, or an attacker would send its records by way of others. So one subnet gets at most six, and the seniors' places if it was early. A forged source address
evades this. The price is that honest owners whom most holders got by repair, as after a partition, shared three places until they renewed. [Holders now ask](bugs/pages/k11-sources-after-repair.md).

**Cost.** A rank that owners cannot choose has no index. A ring with a random start would have one, but an attacker could stand just ahead of its victim. So a page still takes a pass over all owners, which now looks at few
records: 29 µs for 3,000 owners, against 54 (real, on a busy machine).

## Wrong guesses
- The review and I both expected the median with one reserved place to pass. We had counted a home's members, and not those who are heard.
- The cursor looked safe. Once follow-ups walked it, about one walk in a hundred left out an owner. A liar's record could take a page past the end of the honest holders' pages, or push the last owner off it with no sign of more.
- The first fairness rule flagged a place that liars had got by their votes, because they had also stored that record.
