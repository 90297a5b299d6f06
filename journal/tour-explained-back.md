# The README and the tour, explained back

The test of [the tour](../docs/design.md) is whether someone who has read only that and the README can explain the system. The reader was a model that had seen nothing else, followed no link and ran nothing.
It marked what it had to guess. A second model, which had written neither page, graded the explanation against the code. All grades are model-labelled.

## The grades

| Subject | Grade | What it had to guess | Checked against |
|---|---|---|---|
| A lookup | Right, but for one guess | That "not found" takes 13 members without a doubt. **That is wrong:** it takes about 11. It guessed rightly how probes tell the dead from the slow | `lookup/verdict.go`, `whole.go` and `split.go` |
| A publish | Right, but for one guess | That one stored copy makes a record findable. **That holds only among under 8 members,** and otherwise two fifths must have signed. It saw for itself that 8 liars could be all the signers | `quorum` and `publish/offer.go` |
| A member's return | Right in outline | That 8 missing members leave a doubt, what "heard out" means, and how an old disk is noticed. All three guesses were right, but it did not know of the seal that shows a copy | `replication/doubt.go` |
| Promise 1 | Right | That the survivor has to be honest | `quorum` |
| Promise 2 | Right | What a wrong clock does. It took that for an exception, and missed that a clock which the peers refuse makes lookups time out | `lookup/verdict.go` |
| Promise 3 | Right | That the high-water marks are lost with the disk | [The limits](../docs/limits/lookups.md#disks-and-clocks) |
| Promise 4 | Right | That it covers only saved records, and that the chance of a third includes churn | [The odds](../docs/design/odds.md) |
| S/Kademlia | Right | Nothing | |

So what the pages said came across, and the errors were in what they left out. The reader listed 16 contradictions, 18 missing steps, and some 25 words with two meanings or none.

## What was mended

| It stumbled on | The pages now say |
|---|---|
| The rule for "not found" had no number and no test | About 11 of 24 must answer, and a quarter of all members who fall silent look like a partition |
| How pings to other members tell whether these ones are dead | The reader asks random members, and what it concludes from each outcome |
| The owner's counting, which it found the hardest passage | Two examples with numbers, and how long the owner waits |
| Why reading a record back helps | It exposes only those who sign and keep nothing. Sending to everyone is the protection |
| The tour offered doubts as the answer to clubs with shifts, while the README said that one newcomer defeats them | Eight missing members leave a doubt and seven do not, and how long it lasts |
| The tour cited a wait from 50,000 nodes without saying that it was of the earlier protocol | It cites no figure, and links to the results |
| The argument for promise 4 needed one honest answer, although a lookup also has to settle | About 16 honest replicas answer, and what a lookup does without a quorum |
| "The closest 20" without "reachable", and marks that seemed to outlast a lost disk | Both conditions |
| Sybils push nobody out, and yet make the honest hard to find | A directory peer names only 24 |
| Page, cursor, neighbour, liar, heard out, a lookup's deadline, and how a newcomer begins | Each is explained where it first appears |
| The quick start has one reachable node, so nothing is saved | Files are listed as unsaved, and can be found all the same |

Some things stay out of the tour, to keep its prose under 3,000 words. Those are the thresholds for being findable, the seal, and how zones change their width. Nobody new has read the mended pages.

## Following the guides

The grader then followed the README and six guides, on four real nodes in network namespaces, at the default difficulty. Those were the guides to founding, care, pointers, light clients, gateways and the public tracker, and
the parts of others on backups, a bootstrap node and a founder's lost disk. It did not try services, TLS, or the tracker by UDP.

| What was untrue or unsaid | Now |
|---|---|
| The README's `get` right after `node LINK &` fails with "the node is still starting", for as long as the node mints | It says to wait, or to give `--network LINK` |
| A first node's `share` withholds its files until a second node has told it its address | The guide to founding says so |
| Among under 8 members, `pointer set` exits with 3 and does not print the pointer's name | The guide says to add `--findable` |
| The guide gave a mint as three minutes of one core, and the threat model as 1.4 | Both go by [the later figure](cost.md#the-puzzle-check) |

## What wording cannot mend

The reader would try the devnet, and would not yet adopt the system. Its first three reasons were about the product. The large runs were made with an earlier protocol, and the last two failed. The known issues take back part of the first promise.
And its own likely use, a small club whose members keep different hours, is the weakest case.
