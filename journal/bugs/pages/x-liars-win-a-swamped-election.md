# In a flash crowd, liars chose who was on a key's first pages, and some pages were nearly empty

**Partly fixed.** No answer was outdated, and none said that there was no more. But a full page that lacks a senior is a wrong answer all the same.

**Found by** the simulator, in `hot-flux` at full size (seed 102). It was not run on real processes.

**How it showed.** 508 of 53,854 first pages were incomplete. They had been taken for [short pages](x-cached-pages-lack-spares.md), but only about 30 were. The others were full, and lacked up to eight of the key's ten seniors.

**Causes.** With that seed about ten of the key's home are Sybils. For the crowd's first 20 s the honest holders' uplinks are full, so a fill heard all ten and three to eight honest members. What it made of that was then served for 20 s.

| Cause | Fix | Test |
|---|---|---|
| The honest were under the two fifths that keep a minority's seniors on the page. The silent were asked again only if the head of the page was close, and only once | A lookup that loses many requests asks them up to three times, while a fifth of the voters have a senior who would be left out and the rest are under 13 | `TestLiarsDoNotWinAnElectionByTheHonestMembersLosses` |
| Where they were two fifths, the fill put their seniors behind the majority's 8 spares. Readers of caches count only the first 20 places. This needs no overload | Spares stay last | `TestAFillPutsAMinoritysSeniorsAheadOfTheSpares` |
| At a swamped home the last round of follow-ups is skipped. So one witness without a vote who had missed the earlier ones was never put out, and every owner that it had not spoken of was left to the cursor. That gave pages of three owners | Owners who would have had a place get up to three more rounds, if most voters have more than a page. A voter's silence in those does not put it out, so the liars are not left to settle them | `TestOneSilentWitnessDoesNotEmptyThePageOfASwampedHome` |

Those tests are in `internal/dht/query`, and failed before. `TestAMinorityOfLiarsHoldsUpAnElectionOnlyBriefly` guards the other side.

| Simulated once each, with no violation | Success | Incomplete | Timed out | Over 5 s | p99 | Busiest peer, packets a second |
|---|---|---|---|---|---|---|
| ed96d02 | 98.93% | 508 | 66 | 795 | never | 1,355 |
| With these fixes | 99.68% | 45 | 125 | 959 | 6.7 s | 1,631 |

**Cost.** Some wrong pages have become slow ones or time-outs, and the holders are asked more while they are swamped. Where requests are being lost, a fifth of a home can add three patiences to the first page of a key that fills it.

**What was not done.** A fifth of the voters could be given the places of two fifths whenever many are silent. But five liars would then have half of every page of a swamped key.

**What is left.** That seed still misses its bounds, and the brief's 5 s. 97% of its slow lookups begin in the first 15 s, in which 250 readers a second come at once to holders that can answer 200, and no cache is filled yet.
About 30 pages are still short, with a cursor that `Find` follows, and 14 lack a senior. If no more honest holders are heard in three tries, the liars still choose the page: `TestLiarsDoNotWinAnElectionHoweverManyAnswersAreLost` is expected to fail.
To the reader that looks like a home of which ten have died and four lie, where it must answer.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
