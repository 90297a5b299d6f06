# One place that decides "saved"

**The problem.** An offer was judged by `offer.shortfall`, and a lot by `tally.quorate`. More conditions were spread over `offer.ended`, `attempt.conclude` and `attempt.consigned`. None could be tested without a network.

Both now describe what they have heard as a `write`, and its `verdict` is a pure function with a table of cases. Putting the rules side by side showed where they differed.

| | An offer | A lot | Now |
|---|---|---|---|
| Unsigned members before the eighth signer | 11 | 12 | 11 |
| A newcomer that may be misled | Checked at the end | Checked only before the lot began | At the end |
| The owner is one of the 8, and most members are silent | Saved | Fell short | Saved |
| Too many are full | Over 12 | Over half of a small home too | The lot's rule |

What remains apart is evidence and not rules. A delegate's report of silence proves nothing, so a lot's unsigned members all count as reachable.

## Placed IDs gave a lot's eight closest receipts

A checked history had 53 such records, and honest members held all that were still live. A lot is called saved on the strength of all its signers and of the delegates who tried the rest, but the node reported only the closest eight receipts. It now reports all.
That changes the evidence and not who holds the record. Refusing to count the closest signers is no option, since the owner cannot tell which are placed.

## The lesser IP version

With a third of the members on IPv6 alone and one busy bridge, readers on IPv4 denied what the others had saved. They cannot wait, or Sybils who pose as that side would fail every key without records.

| Option | Result |
|---|---|
| Demand a bridge's receipt | Not built. A far bridge refuses keys outside its range, so most would never be saved, and a lying one would be enough |
| Have bridges act as delegates, and bring back receipts from the other side | Built. Among 121 simulated members, all 80 keys were saved and found while the bridge refused every reader. While it refused the owner too, the call said "findable" |

It applies only if under two fifths have the owner's version alone and over half have only the other. So Sybils who are half of the members cannot bring it about.
