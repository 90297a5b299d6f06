# The design, explained back

The reader was a model that had not seen the code. It read README.md, docs/design.md and docs/design/*.md once, at 368544a6, after the project's
requirements, and wrote the first two sections before it opened any source file. It had also read docs/watching.md and docs/bugs.md.

## What the reader understood

| Page | The mechanism, in the reader's words |
|---|---|
| design | Members sit in a grid by the first and last bits of a mined position. Everyone knows its row and its column, so someone in its column knows any key's row. A lookup asks 20 such members who is near the key, and then asks those. |
| membership | Members sign announcements that expire, and lists spread by pulling against Bloom filters from random partners. Liars can only omit. A newcomer compares the density of what it learns with the size in its link, since Sybils cannot fake density. |
| light | A reader with no work and no lists asks its link's peers for listers, and applies the newcomer's density test to every lookup. It may lower the expected size on a founder's word, or by counting members itself. |
| lookup | The reader asks everyone whom any lister names within a fixed radius, waits a time that does not depend on the answers, and takes each owner's highest signed number. Versions that are listed and not shown are chased for a bounded time. Without 13 answers it retries until it can tell the dead from the slow. |
| spot-checks | A lookup under 10 s old is reused if three of its holders still list the same versions. |
| crowds | Placed IDs cannot hide a record from a reader who asks everyone, but they can outvote the honest on who is on the first page. So the denser a home, the fewer owners it is trusted with, and the key is copied to homes at hashed points. A home too large to ask is proved so by a sample of signed announcements. |
| pages | Half of a first page goes to the earliest owners and half by a lottery that the reader seeds. The reader merges the holders' pages by median rank, with protection for a minority. |
| ledger | A publish counts 8 receipts and bounds the closer members who did not sign. Each local writer has one statement under a key, records carry all of them, and so an owner can rebuild its state from its holders. Numbers rank by the time of the edit, so an old disk's renewals lose. The owner audits holders by sums over ranges. |
| libraries | Neighbouring keys go in lots to three random members, who fan them out and return receipts. The owner assumes that everyone listed is reachable, and tries more delegates the more members have not signed. |
| egress | A program is published only while the kernel shows that its packets leave as the node's do. |
| names | A node wraps an IPNS record in a record of its own, and readers take the highest IPNS number among all who carry it. |
| holders | Neighbours reconcile by range fingerprints. A member that has been away does so with all of them before it votes. Copies outside a holder's range are pushed home, and meanwhile the home refers readers to it. |
| addresses | A peer's address is a majority vote of random members, and it is a member only if a stranger's datagram gets in. |
| marks | The highest number seen is written before a record is shown. Marks that overflow go to a table on disk, with a conservative floor in case that is lost. |
| clocks | The local clock only hides, running time erases, and the peers' median dates. A peer whom most others refuse stops signing. |
| introductions | A reader rings a provider through the members that the provider keeps paths open to. The provider proves the reader's address, and both programs are made to dial at once. |

## What the reader could not follow

| # | Page | Where, and why |
|---|---|---|
| 1 | design | *Witness*, *heartbeat*, *poll*, *link*, *founder*, *known liar* and *bridge* are used on many pages, and are not in the glossary. |
| 2 | membership | "One that has used up an epoch's dates announces at the next." Neither epochs nor dates have been introduced. |
| 3 | membership | "A client whose lists are of age." |
| 4 | membership | The paragraph on islands has five thresholds in four sentences. Two fifths of what? What is "evenly thin"? |
| 5 | membership | "A peer holds its list against one afresh if that was made after it had been away." |
| 6 | lookup | "Every other member is paid, with padding": nothing says that a reply may be only so much longer than its request. "Every other" can also mean "all the rest". |
| 7 | lookup | Why a holder that "has more than it has listed" is asked about other owners, and why that matters for a withdrawn one. |
| 8 | lookup | "Of those that few replicas list, one lookup makes at most 40 new marks for the live and 40 for the dead": the reason is missing. |
| 9 | crowds | "Two sides of at least 6 voters", and "four thirds for each closer cell". |
| 10 | pages | The second half of the first paragraph is five rules without a reason, such as "Until then it tells nobody". What does it not tell? |
| 11 | ledger | "The publisher allows 11, or 8 if ... it counts a member that is silent after three tries as a fraction." |
| 12 | ledger | "Offer", and "a call for once", are not defined. |
| 13 | ledger | "One turn in eight is handed down." |
| 14 | holders | "It also does after 20 seconds": does what? And the rule for IPv4 and IPv6 stands in the paragraph on repair. |
| 15 | holders | The table of needed sources, above all "One source uses up only the first half of that, and then as much again of its own." |
| 16 | holders | "One that has only its identity, and that the network file names or that has nobody to join through." |
| 17 | holders | "So it does for a key under which it has declined a new record." |
| 18 | addresses | The page has no invariant. "Knocks" are not defined, nor "homes drawn from all over it must agree". The last two sentences seem unconnected. |
| 19 | clocks | "Something is erased once it is over by every note that is young enough to be from when it was there." |
| 20 | egress | "Permit" is used without being defined, and "source" means something else in holders.md. |
| 21 | libraries | "The owner counts the delegates that have answered, less those that have not": what the count is for comes only in the table. |

## What was mended

The same reader then read the code behind most of these, and rewrote all 21 places. Nobody who is new to the code has read the new wording.

Most had one of three causes: a word that only the code defines (1, 2, 3, 6, 12, 18, 20), a rule without its reason (7 to 10, 15, 21), or a sentence whose pronouns stand for too much (5, 14, 16, 17, 19).
The invariants at the heads of the sections were what made the pages readable. The one page without any was the hardest for its length.
